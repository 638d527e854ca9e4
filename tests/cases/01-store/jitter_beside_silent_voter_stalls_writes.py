"""After a restart with one voter down, jitter between the other two stops all writes, although every clock is right.

Input: three nodes crash, and two restart. The link from the follower to the leader delays by 0.3 to 1.1 s. Clients write continuously.
Expected: writes continue while a majority is connected (docs/reference/guarantees.md#fault-model), as they do over that link without a restart.
Actual: the leader never gets 300 ms of continuous readings, nor one that matches its clock. It commits nothing, and reports that it is ready.
--control or CASE_CONTROL=1 gives the link a constant delay of 1.1 s."""
import time

import harness
from record_time_helpers import IS_CONTROL, start_cluster, start_thread

WRITE_SECONDS = 10


def check_behavior():
    cluster = start_cluster(3)
    # The longer log makes node 1 the winner of the next election.
    cluster.kill_nodes(2)
    cluster.put_value("row", "1")
    cluster.kill_nodes()
    cluster.link_delays[2, 1], cluster.burst_intervals[2, 1] = (1.1, 0) if IS_CONTROL else (0.3, 0.8)
    statuses = []

    def write_continuously(node_id):
        while True:
            statuses.append(cluster.send_request(node_id, "PUT", "/v1/kv/row?timeout=5s", "1")[0])
            time.sleep(0.02)

    cluster.start_nodes(1, 2)
    for node_id in (1, 2) * 4:
        start_thread(write_continuously, node_id)
    harness.require_setup(harness.wait_until(lambda: cluster.get_status(1).get("leader_id"), 40), "a leader within 40 s", cluster.get_status(1))
    elected_at = time.monotonic()
    if harness.wait_until(lambda: 200 in statuses, WRITE_SECONDS):
        return True, f"a write commits after {time.monotonic() - elected_at:.1f} s"
    readiness = [cluster.send_request(node_id, "GET", "/readyz")[0] for node_id in (1, 2)]
    return False, f"no write commits for {WRITE_SECONDS} s, with statuses {set(statuses)}; /readyz gives {readiness}; term {cluster.get_status(1).get('term')}"


harness.run_case(check_behavior, f"a write commits within {WRITE_SECONDS} s of the election")
