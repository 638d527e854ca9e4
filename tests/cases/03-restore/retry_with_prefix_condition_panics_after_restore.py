"""Input: a transaction with a condition on a prefix commits, and 100,000 others follow. After a restore it is sent again, with a short timeout.
Expected: each attempt gets the first outcome or a timeout.
Actual: 500 with a panic in the log, if the scan that checks the condition needs more than half of the timeout, or 1 s, for its index.

CASE_CONTROL=1 uses a condition on a key."""
import os

from harness import read_token_header, require_setup, run_case, start_cluster, wait_until


def check_retry():
    cluster = start_cluster(1)
    cluster.put_value("permit/1/customs", "granted")
    condition = {"key": "permit/1/customs"} if os.environ.get("CASE_CONTROL") else {"prefix": "permit/1/"}
    body = {"client_id": "gate", "request_number": 1, "conditions": [{**condition, "exists": True}], "writes": [{"key": "container/1", "value": "held"}]}
    status, first = cluster.send_request(1, "POST", "/v1/transactions", body)
    require_setup(status == 200, "status 200 for the first attempt", first)
    cluster.import_rows("later", 100_000, 500)
    # Without this delete, the current state could answer the scan.
    cluster.commit_writes([{"key": "permit/1/customs", "delete": True}])
    author = read_token_header(cluster.config_directory / "admin")
    cluster.run_restore(cluster.create_backup())
    cluster.start_restored_cluster()

    responses = []

    def send_retry():
        responses.append(cluster.send_request(1, "POST", f"/v1/transactions?timeout={2 << min(len(responses), 12)}ms", body, author))
        return responses[-1][0] not in (503, 504)

    wait_until(send_retry, 30)
    return responses[-1] == (200, first), f"attempt {len(responses)} gets {responses[-1]}"


run_case(check_retry, "the retry gets the first outcome")
