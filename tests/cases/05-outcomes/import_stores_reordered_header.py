"""Input: two concatenated CSV files, of which the second has the same columns in another order.
Expected: an error and no write, since a repeated header is an error (docs/reference/import.md).
Actual: the second header is stored as a row, and the rows below it have their key and value exchanged.
With CASE_CONTROL=1 both files have the same order."""
import json
import os

from harness import run_case, start_cluster


def check_import():
    cluster, is_control = start_cluster(1, "--insecure"), bool(os.environ.get("CASE_CONTROL"))
    content = "key,value\r\nAPZU4812090,ship\r\n" + ("key,value\r\nMSCU1234566,yard\r\n" if is_control else "value,key\r\nyard,MSCU1234566\r\n")
    result = cluster.run_client("import", "-", input_text=content, check=False)
    stored_keys = [json.loads(line)["key"] for line in cluster.run_client("scan", "--json").stdout.splitlines()]
    return stored_keys == (["APZU4812090", "MSCU1234566"] if result.returncode == 0 else []), f"exit status {result.returncode}, stored keys {stored_keys}"


run_case(check_import, "the import fails without a write, or stores exactly the two containers")
