"""The command "import" takes ten title lines for rows, and stores the real rows under the wrong keys.

Input: a CSV file with the title "Sorted by,Container", ten more titles with a digit in the second column, and then the header "Container,Address1".
It is imported with --key-column container --row-as-json. CASE_CONTROL=1 has two more titles instead of ten.
Expected: an error and no write, or only the one row under its key.
Actual: exit status 0. The titles, the header and the row's address are keys, and the container is none."""
import json
import os

from harness import run_case, start_cluster


def check_behavior() -> tuple[bool, str]:
    cluster, title_count = start_cluster(1, "--insecure"), 2 if os.environ.get("CASE_CONTROL") == "1" else 10
    titles = "".join(f"Filter,Zone{index}\n" for index in range(title_count))
    content = f"Sorted by,Container\n{titles}Container,Address1\nAPZU4812090,Quay7\n"
    result = cluster.run_client("import", "-", "--key-column", "container", "--row-as-json", input_text=content, check=False)
    stored_keys = [json.loads(line)["key"] for line in cluster.run_client("scan", "--json").stdout.splitlines()]
    return stored_keys == (["APZU4812090"] if result.returncode == 0 else []), f"exit status {result.returncode}, and the stored keys {stored_keys}"


run_case(check_behavior, "the import fails without a write, or stores only the row under its key")
