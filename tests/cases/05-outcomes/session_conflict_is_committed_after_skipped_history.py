"""Input: a session commits an addition, and "restore --skip-history" drops its record. The session sends the same number with an addition to another key.
Expected: request_conflict, as in docs/reference/api.md, or request_expired, which a chosen ID gets.
Actual: 200 "committed" with the ID of the first transaction, although the key is never written.

CASE_CONTROL=1 restores with the history."""
import os
import uuid

from harness import require_setup, run_case, start_cluster


def check_conflict() -> tuple[bool, str]:
    cluster, identity = start_cluster(1, "--chunk-size=64KiB"), {"session": str(uuid.uuid4()), "request_number": 1}
    answer = cluster.send_request(1, "POST", "/v1/transactions", {**identity, "writes": [{"key": "first", "add": 1}]})
    require_setup(answer[0] == 200, "the first addition commits", answer)
    cluster.import_rows("padding", 3000)
    cluster.wait_until_signed()
    cluster.run_restore(cluster.create_backup(), *([] if os.environ.get("CASE_CONTROL") else ["--skip-history"]))
    cluster.start_restored_cluster()
    status, content = cluster.send_request(1, "POST", "/v1/transactions", {**identity, "writes": [{"key": "second", "add": 7}]})
    return status in (410, 422), f"{status} {content}, and the key has the value {cluster.get_value('second')}"


run_case(check_conflict, "status 410 or 422")
