"""Input: the two columns of a pivot table, whose last row is "Grand Total,42".
Expected: an error and no write, since a row of totals is an error (docs/reference/import.md).
Actual: the row has no empty cell, so "Grand Total" becomes a key.
With CASE_CONTROL=1 that row is absent."""
import json
import os

from harness import run_case, start_cluster


def check_import():
    cluster, is_control = start_cluster(1, "--insecure"), bool(os.environ.get("CASE_CONTROL"))
    content = "Container,Weight\r\nAPZU4812090,24\r\nMSCU1234566,18\r\n" + ("" if is_control else "Grand Total,42\r\n")
    result = cluster.run_client("import", "-", "--key-column", "container", "--value-column", "weight", input_text=content, check=False)
    stored_keys = [json.loads(line)["key"] for line in cluster.run_client("scan", "--json").stdout.splitlines()]
    return stored_keys == (["APZU4812090", "MSCU1234566"] if result.returncode == 0 else []), f"exit status {result.returncode}, stored keys {stored_keys}"


run_case(check_import, "the import fails without a write, or stores exactly the two containers")
