"""A restored ledger answers request_expired to the retry of a committed addition whose record it lacks.

Input: an addition with a request ID commits. The backup is restored with --skip-history, which keeps the addition but not its record,
and the client sends the same request again. CASE_CONTROL=1 restores the history too.
Expected: status 200 with the first transaction ID, as for a put.
Actual: request_expired with the outcome "unknown". The addition does not execute again."""
import os

from harness import require_setup, run_case, start_cluster

REQUEST = {"client_id": "gate-1", "request_number": 1, "writes": [{"key": "occupancy", "add": 7}]}


def check_retry() -> tuple[bool, str]:
    cluster = start_cluster(1, "--insecure", "--chunk-size=64KiB")
    status, first_content = cluster.send_request(1, "POST", "/v1/transactions", REQUEST)
    require_setup(status == 200, "the addition commits", first_content)
    cluster.import_rows("padding", 1000)
    cluster.run_restore(cluster.create_backup(), "--insecure", *([] if os.environ.get("CASE_CONTROL") == "1" else ["--skip-history"]))
    cluster.start_restored_cluster()
    status, content = cluster.send_request(1, "POST", "/v1/transactions", REQUEST)
    return status == 200 and content["transaction_id"] == first_content["transaction_id"], f"status {status} with {content}"


run_case(check_retry, "the retry gets the first transaction ID")
