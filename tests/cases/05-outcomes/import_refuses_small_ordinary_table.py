"""Input: CSV files without a title, in which two rows have the key column's name as a value, imported with --row-as-json.
Expected: every row is stored. The second file is also a table under two titles, so it may need the flags that the refusal prints for line 1.
Actual: the import fails with "either could be the header", and no flag selects the header.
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
        arguments = ("import", "-", "--key-prefix", f"{column}/", "--key-column", column, "--row-as-json")
        result = cluster.run_client(*arguments, input_text=content, check=False)
        if column == "Container" and "--separator ',' --header-line 1 " in result.stderr:
            result = cluster.run_client(*arguments, "--separator", ",", "--header-line", "1", input_text=content, check=False)
        stored_count = len(cluster.send_request(1, "GET", f"/v1/kv?prefix={column}/")[1]["items"])
        statuses[column] = result.returncode or stored_count != content.count("\n") - 1
    return not any(statuses.values()), f"exit status by key column: {statuses}"


run_case(check_import, "each file is imported")
