"""Input: a node of 0.2.0 is upgraded, and the upgrade is not finalized. A session gives up its ordered request 1, and commits
request 2 with after=0 or, if the node refuses that field, without it. A delayed copy of request 1 then arrives.
Expected: it never executes, since "a higher number was decided first" (docs/reference/api.md#order). The node either refuses every
after or enforces it, and no refused request executes later: not at the finalize step, by a repeat, or once its predecessor commits.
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

    def send_request(number, key, **order):
        body = {"session": session, "request_number": number, **order, "writes": [{"key": key, "value": str(number)}]}
        status, content = cluster.send_request(1, "POST", "/v1/transactions", body)
        return content.get("error", {}).get("code", status)

    second = send_request(2, "container/1", after=0)
    is_refused = second == "upgrade_required" and not os.environ.get("CASE_CONTROL")
    if is_refused:
        if cluster.get_value("container/1") is not None:
            return False, "request 2 is refused, and has executed"
        second = send_request(2, "container/1")
    require_setup(second == 200, "status 200 for request 2", second)
    # Request 1 follows a higher number, and request 5 lacks its predecessor. A node that accepts after must enforce both orders.
    codes = [send_request(1, "container/1", after=0), send_request(5, "container/5", after=4)]
    expected_codes = ["upgrade_required"] * 2 if is_refused else ["request_superseded", "out_of_order"]
    if not os.environ.get("CASE_CONTROL"):
        cluster.run_client("upgrade", "finalize")
    codes += [send_request(1, "container/1", after=0), send_request(5, "container/5", after=4), send_request(4, "container/4", after=2)]
    expected_codes += ["request_superseded", "out_of_order", 200]
    values = [cluster.get_value(key) for key in ("container/1", "container/5")]
    return codes == expected_codes and values == ["2", None], f"the requests get {codes}, expected {expected_codes}; the keys hold {values}"


run_case(check_order, "request 1 does not execute after request 2")
