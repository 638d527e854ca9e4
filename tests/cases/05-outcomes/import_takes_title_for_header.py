"""Input: a CSV file with the title "Sorted by,Container" above the header "Container,Address1", imported with --row-as-json.
Expected: an error and no write, or the one row under its key.
Actual: the title becomes the header, and the digit makes the real header count as a row. The addresses become the keys.
With CASE_CONTROL=1 the second column is named Address."""
import os

from harness import run_case, start_cluster


def check_import():
    cluster, column = start_cluster(1), "Address" if os.environ.get("CASE_CONTROL") else "Address1"
    content = f"Sorted by,Container\nContainer,{column}\nAPZU4812090,Rotterdam\n"
    result = cluster.run_client("import", "-", "--key-column", "container", "--row-as-json", input_text=content, check=False)
    stored_keys = [key for key in ("APZU4812090", "Rotterdam") if cluster.get_value(key) is not None]
    return stored_keys == (["APZU4812090"] if result.returncode == 0 else []), f"exit status {result.returncode}, stored keys {stored_keys}"


run_case(check_import, "the import fails without a write, or stores the row under its key")
