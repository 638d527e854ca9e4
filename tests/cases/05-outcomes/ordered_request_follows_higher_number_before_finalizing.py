"""Input: a node of 0.2.0 is upgraded, and the upgrade is not finalized. A session gives up its ordered request 1, and commits
request 2 with after=0 or, if the node refuses that field, without it. A delayed copy of request 1 then arrives.
Expected: it never executes, since "a higher number was decided first" (docs/reference/api.md#order).
Actual: it commits, and overwrites the value of request 2.

CASE_CONTROL=1 finalizes first. The case needs LEDGERKV_TEST_PREVIOUS_BINARY."""
import os
import secrets
import sys

from harness import require_setup, run_case, start_cluster


def check_order():
    current_binary, sys.argv[1] = sys.argv[1], os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY", "")
    require_setup(sys.argv[1], "LEDGERKV_TEST_PREVIOUS_BINARY", "it is unset")
    cluster = start_cluster(1)
    cluster.stop_nodes()
    sys.argv[1] = current_binary
    cluster.start_all_nodes()
    if os.environ.get("CASE_CONTROL"):
        cluster.run_client("upgrade", "finalize")
    session = secrets.token_hex(16)

    def send_request(number, **order):
        body = {"session": session, "request_number": number, **order, "writes": [{"key": "container/1", "value": str(number)}]}
        return cluster.send_request(1, "POST", "/v1/transactions", body)

    status, content = send_request(2, after=0)
    if content.get("error", {}).get("code") == "upgrade_required":
        status, content = send_request(2)
    require_setup(status == 200, "status 200 for request 2", content)
    status, content = send_request(1, after=0)
    value = cluster.get_value("container/1")
    return value == "2", f"request 1 gets {status} {content}, and the key holds {value!r}"


run_case(check_order, "request 1 does not execute after request 2")
