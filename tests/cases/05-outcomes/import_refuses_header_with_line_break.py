"""Input: a valid CSV file whose header has a line break in a quoted cell before the key column, as a spreadsheet saves a wrapped heading.
Expected: the two containers, since line ends are kept in a quoted cell (docs/reference/import.md).
Actual: the first half of the cell is skipped as a title, and the import fails with "bare quote". It succeeds if that cell follows the key column.
With CASE_CONTROL=1 the cell has a space in place of the line break."""
import json
import os

from harness import run_case, start_cluster


def check_import():
    cluster, is_control = start_cluster(1, "--insecure"), bool(os.environ.get("CASE_CONTROL"))
    content = '"Gross' + (" " if is_control else "\n") + 'weight",Container\r\n24,APZU4812090\r\n18,MSCU1234566\r\n'
    result = cluster.run_client("import", "-", "--key-column", "container", "--row-as-json", input_text=content, check=False)
    stored_keys = [json.loads(line)["key"] for line in cluster.run_client("scan", "--json").stdout.splitlines()]
    return stored_keys == ["APZU4812090", "MSCU1234566"], f"exit status {result.returncode}, stored keys {stored_keys}"


run_case(check_import, "the import stores the two containers")
