"""Input: a CSV file with the unpadded title "Container" above the header "Container;Type", imported with --row-as-json.
Expected: an error and no write, or the one row under its key.
Actual: the title becomes a header of one column with the separator ",". The real header and each whole row become keys, with exit status 0.
With CASE_CONTROL=1 the title is "Containers"."""
import os

from harness import run_case, start_cluster


def check_import():
    cluster, title = start_cluster(1), "Containers" if os.environ.get("CASE_CONTROL") else "Container"
    content = f"{title}\n\nContainer;Type\nAPZU4812090;Reefer\n"
    result = cluster.run_client("import", "-", "--key-column", "container", "--row-as-json", input_text=content, check=False)
    stored_keys = [item["key"] for item in cluster.send_request(1, "GET", "/v1/kv")[1]["items"]]
    return stored_keys == (["APZU4812090"] if result.returncode == 0 else []), f"exit status {result.returncode}, stored keys {stored_keys}"


run_case(check_import, "the import fails without a write, or stores the row under its key")
