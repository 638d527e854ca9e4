"""Input: a CSV file without a header, with semicolons, decimal commas and an empty last column, imported with --columns key,value.
Expected: the two containers, since empty columns are skipped (docs/reference/import.md), or an error and no write.
Actual: only the comma gives two cells, so the key is "APZU4812090;24" and the value "5;". The line "sep=;" changes nothing.
With CASE_CONTROL=1 the numbers have decimal points."""
import json
import os

from harness import run_case, start_cluster


def check_import():
    cluster, is_control = start_cluster(1, "--insecure"), bool(os.environ.get("CASE_CONTROL"))
    content = "sep=;\r\nAPZU4812090;24,5;\r\nMSCU1234566;18,2;\r\n".replace(",", "." if is_control else ",")
    result = cluster.run_client("import", "-", "--columns", "key,value", input_text=content, check=False)
    stored_keys = [json.loads(line)["key"] for line in cluster.run_client("scan", "--json").stdout.splitlines()]
    return stored_keys == (["APZU4812090", "MSCU1234566"] if result.returncode == 0 else []), f"exit status {result.returncode}, stored keys {stored_keys}"


run_case(check_import, "the import fails without a write, or stores exactly the two containers")
