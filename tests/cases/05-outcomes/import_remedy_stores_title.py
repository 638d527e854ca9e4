"""Input: a spreadsheet's CSV file with a padded title, in which one key is the key column's name. If the import
refuses it, the case follows the message: it adds the --accept-key flag that the message prints.
Expected: exactly the table's keys are stored, as with commit 90217f96 from the unedited file.
Actual: the first import fails, and the second exits with status 0 and stores the title as a key.
CASE_CONTROL=1 omits the title."""
import os

from harness import require_setup, run_case, start_cluster

TITLES = ("Field lengths 2027,\r\n,\r\n", "# Field lengths,\r\n")
HEADER, ROWS = "name,length\r\n", "id,10\r\nname,unlimited\r\nowner,40\r\n"
EXPECTED_KEYS = ["id", "name", "owner"]


def check_imports():
    cluster, failures = start_cluster(1), []
    for index, title in enumerate(TITLES):
        title, prefix = "" if os.environ.get("CASE_CONTROL") else title, f"file{index}/"
        arguments = ("import", "-", "--key-prefix", prefix, "--key-column", "name", "--value-column", "length")
        result = cluster.run_client(*arguments, input_text=title + HEADER + ROWS, check=False)
        if result.returncode != 0:
            message = result.stderr.splitlines()[-1]
            require_setup('--accept-key "name"' in message, "a message that names --accept-key", message)
            result = cluster.run_client(*arguments, "--accept-key", "name", input_text=title + HEADER + ROWS, check=False)
        status, page = cluster.send_request(1, "GET", f"/v1/kv?prefix={prefix}")
        require_setup(status == 200, "a scan with status 200", page)
        stored_keys = [item["key"].removeprefix(prefix) for item in page["items"]]
        if stored_keys != EXPECTED_KEYS:
            failures.append(f"file {index + 1}: exit status {result.returncode}, stored keys {stored_keys}")
    return not failures, "; ".join(failures) or "no wrong key"


run_case(check_imports, f"the import or its remedy stores exactly the keys {EXPECTED_KEYS}")
