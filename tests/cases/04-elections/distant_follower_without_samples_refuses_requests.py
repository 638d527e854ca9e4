"""A distant follower refuses requests while it has fewer than two samples of its round trip to the leader.

Input: three nodes without a fault. One client on follower 3 writes and reads in turn. The round trip of node 3 rises at once to 1 s, and the requests start.
Expected: a request that starts within two round trips of the rise may get status 503, since the delay still looks like a cut. Every later one succeeds (docs/internals/failure-detection.md#relaying).
Actual: the case once required that every request succeeds, which contradicts the refusal of a cut-off node within 300 ms.
CASE_CONTROL=1 starts the requests 5 s after the rise."""
import os
import time

import harness
from full_disk_with_longest_log_blocks_elections_links import PeerLinks

DELAY_SECONDS = 0.5


def check_behavior():
    cluster = harness.Cluster(3, "--insecure")
    links = PeerLinks(cluster)
    links.start_nodes(1, 2, 3)
    cluster.require_ready(*cluster.node_ids)
    cluster.run_client("member", "transfer-leader", "1")
    cluster.put_value("container", "0")
    time.sleep(2)
    for peer_id in (1, 2):
        links.delay_seconds[peer_id, 3] = links.delay_seconds[3, peer_id] = DELAY_SECONDS
    measured_at = time.monotonic() + 4 * DELAY_SECONDS
    time.sleep(5 if os.environ.get("CASE_CONTROL") else 0)
    statuses, is_correct = [], True
    for request in [("PUT", "/v1/kv/container", b"1"), ("GET", "/v1/kv/container")] * 4:
        allowed_statuses = {200, 503} if time.monotonic() < measured_at else {200}
        statuses.append(cluster.send_request(3, *request)[0])
        is_correct = is_correct and statuses[-1] in allowed_statuses
        time.sleep(1)
    harness.require_setup(cluster.get_status()["role"] == "leader", "node 1 still leads", cluster.get_status())
    return is_correct, f"statuses of the writes and reads: {statuses}"


harness.run_case(check_behavior, "every request that starts two round trips after the rise succeeds")
