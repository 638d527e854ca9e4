"""After a restart, jitter on the links of one follower stops all writes, although a majority is connected without any delay.

Input: five nodes crash, and four restart. The clocks of nodes 3 and 4 are 45 days ahead. The links from node 4 deliver in bursts, every 800 ms.
Nodes 1, 2 and 3 have no delay. Clients read and write continuously. The case needs Linux on x86-64.
Expected: writes continue while a majority is connected (docs/reference/guarantees.md#fault-model), as they do without node 4.
Actual: the leader waits for 300 ms of continuous readings from every peer that answers. It commits nothing for many seconds, and reports that it is ready.
--control or CASE_CONTROL=1 gives the links from node 4 a constant delay of 800 ms."""
import time

import harness
from record_time_helpers import FUTURE_OFFSET_SECONDS, IS_CONTROL, start_cluster, start_thread

WRITE_SECONDS, ROUND_COUNT = 8, 5


def check_behavior():
    cluster, statuses = start_cluster(5), {"GET": [], "PUT": []}

    def send_continuously(method):
        while True:
            statuses[method].append(cluster.send_request(1, method, "/v1/kv/marker?timeout=1s", "1" if method == "PUT" else None)[0])
            time.sleep(0.02)

    for method in ("GET", "PUT") * 2:
        start_thread(send_continuously, method)
    for peer_id in (1, 2, 3):
        (cluster.link_delays if IS_CONTROL else cluster.burst_intervals)[4, peer_id] = 0.8
    # The wait ends for good at a moment without a current reading of node 4, so one round may not suffice.
    for round_number in range(1, ROUND_COUNT + 1):
        cluster.kill_nodes()
        cluster.start_nodes(4, offset_seconds=FUTURE_OFFSET_SECONDS)
        cluster.start_nodes(1)
        time.sleep(2)
        statuses.update(GET=[], PUT=[])
        cluster.start_nodes(3, offset_seconds=FUTURE_OFFSET_SECONDS)
        harness.wait_until(lambda: cluster.get_status(1).get("leader_id"), 5, 0.01)
        cluster.start_nodes(2)
        cluster.require_ready(1, 2, 3)
        if not harness.wait_until(lambda: 200 in statuses["PUT"], WRITE_SECONDS):
            readiness = [cluster.send_request(node_id, "GET", "/readyz")[0] for node_id in (1, 2, 3)]
            leader_id, read_count = cluster.get_status(1)["leader_id"], statuses["GET"].count(200)
            cluster.kill_nodes(4)
            has_resumed = harness.wait_until(lambda: 200 in statuses["PUT"], 10)
            return False, (f"in round {round_number}, no write commits for {WRITE_SECONDS} s, while {read_count} reads succeed; the leader is {leader_id}; "
                           f"/readyz gives {readiness}; writes resume without node 4: {has_resumed}")
    return True, f"a write commits after each of {ROUND_COUNT} restarts"


harness.run_case(check_behavior, f"a write commits within {WRITE_SECONDS} s")
