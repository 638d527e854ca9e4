"""Input: CSV files without a title, in which two rows have the key column's name as a value, imported with --row-as-json.
Expected: every row is stored, as with 0.2.0-dev.
Actual: the import fails with "either could be the header".
With CASE_CONTROL=1 a third row has that value."""
import os

from harness import run_case, start_cluster

FILES = {
    "No": ("No,Container,Hazardous\n1,APZU4812090,Yes\n2,MSKU1234565,No\n3,TGHU7654321,No\n", "4,TGHU7654337,No\n"),
    "Container": ("Container,Type\nAPZU4812090,Container\nMSKU1234565,Container\nP1,Pallet\n", "TGHU7654321,Container\n"),
}


def check_import():
    cluster, statuses = start_cluster(1), {}
    for column, (content, third_row) in FILES.items():
        content += third_row if os.environ.get("CASE_CONTROL") else ""
        statuses[column] = cluster.run_client("import", "-", "--key-column", column, "--row-as-json", input_text=content, check=False).returncode
    return not any(statuses.values()), f"exit status by key column: {statuses}"


run_case(check_import, "each file is imported")
