"""An idle follower with a round trip of 500 ms refuses single writes and reads.

Input: three nodes without a fault. The links of one follower have a round trip of 500 ms. One client on it writes and reads in turn, with pauses.
Expected: every request succeeds (docs/reference/guarantees.md#fault-model).
Actual: each request starts route queries, which expire before their answers, and gets 503.
--control or CASE_CONTROL=1 uses a round trip of 100 ms."""
import os
import sys
import time

import harness
from full_disk_with_longest_log_blocks_elections_links import PeerLinks

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]
DELAY_SECONDS = 0.05 if IS_CONTROL else 0.25


def check_behavior():
    cluster = harness.Cluster(3, "--insecure")
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    cluster.run_client("member", "transfer-leader", "1")
    cluster.put_value("container", "0")
    for step_index in range(1, 11):
        for peer_id in (1, 2):
            links.delay_seconds[peer_id, 3] = links.delay_seconds[3, peer_id] = DELAY_SECONDS * step_index / 10
        time.sleep(0.2)
    time.sleep(4)
    statuses = []
    for request in [("PUT", "/v1/kv/container", b"1"), ("GET", "/v1/kv/container")] * 5:
        statuses.append(cluster.send_request(3, *request)[0])
        time.sleep(1)
    harness.require_setup(cluster.get_status()["role"] == "leader", "node 1 still leads", cluster.get_status())
    return set(statuses) == {200}, f"statuses of the writes and reads: {statuses}"


harness.run_case(check_behavior, "every request on the distant follower succeeds")
