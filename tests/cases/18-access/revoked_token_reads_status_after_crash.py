"""After a crash just behind a revocation, a node that is not ready accepts the revoked token for status requests.

Input: three nodes. The admin changes one principal and at once revokes gate-17. Node 1 refuses that token, and all nodes are killed within 100 ms.
Only node 1 returns. The case tries five times. CASE_CONTROL=1 waits 1 s before the kill.
Expected: /v1/status refuses the token, as it did before the crash.
Actual: status 200, from the saved table of principals, which lacks the last change."""
import os
import time

from harness import read_token_header, require_setup, run_case, start_cluster, wait_until

ATTEMPT_COUNT = 5


def check_behavior() -> tuple[bool, str]:
    cluster = start_cluster(3)
    for attempt in range(1, ATTEMPT_COUNT + 1):
        headers = read_token_header(cluster.add_principal(f"gate-{attempt}", "read"))
        cluster.add_principal(f"spare-{attempt}", "read")
        time.sleep(0.5)
        for name in (f"spare-{attempt}", f"gate-{attempt}"):
            require_setup((response := cluster.send_request(1, "DELETE", "/v1/principals/" + name))[0] == 200, f"{name} is revoked", response)
        is_refused = wait_until(lambda: cluster.send_request(1, "GET", "/v1/status", headers=headers)[0] == 401, 5, 0)
        require_setup(is_refused, "node 1 refuses the revoked token before the crash", "another status")
        time.sleep(1 if os.environ.get("CASE_CONTROL") == "1" else 0)
        cluster.kill_nodes()
        cluster.start_nodes(1)
        time.sleep(2)
        require_setup(wait_until(lambda: cluster.send_request(1, "GET", "/v1/status")[0] == 200, 10), "node 1 answers the admin", cluster.read_diagnostics(1)[-400:])
        if cluster.send_request(1, "GET", "/v1/status", headers=headers)[0] == 200:
            return False, f"in attempt {attempt}, the revoked token gets status 200"
        cluster.start_nodes(2, 3)
        cluster.require_ready(*cluster.node_ids)
    return True, f"the token is refused in all {ATTEMPT_COUNT} attempts"


run_case(check_behavior, "the revoked token stays refused")
