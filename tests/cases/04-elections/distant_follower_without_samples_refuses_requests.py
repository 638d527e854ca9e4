"""A distant follower refuses requests while it has fewer than two samples of its round trip to the leader.

Input: three nodes without a fault. One client on follower 3 writes and reads in turn. CASE_VARIANT selects:
  rise (default): the round trip of node 3 rises at once to 1 s, and the requests start.
  earlier_leader: the leader runs 0.2.0-dev, and the requests start 5 s after that rise. This needs LEDGERKV_TEST_VERSION_2_BINARY.
Expected: every request succeeds (docs/guarantees.md#fault-model).
Actual: the first requests get status 503, and under the earlier leader later ones do too.
CASE_CONTROL=1 uses a current leader, and starts the requests 5 s after the rise."""
import os
import sys
import time

import harness
from full_disk_with_longest_log_blocks_elections_links import PeerLinks

VARIANT = "control" if os.environ.get("CASE_CONTROL") else os.environ.get("CASE_VARIANT", "rise")
DELAY_SECONDS = 0.5


def check_behavior():
    new_binary = sys.argv[1]
    if VARIANT == "earlier_leader":
        sys.argv[1] = os.environ.get("LEDGERKV_TEST_VERSION_2_BINARY")
        harness.require_setup(sys.argv[1], "the path of release 0.2.0-dev in LEDGERKV_TEST_VERSION_2_BINARY", None)
    cluster = harness.Cluster(3, "--insecure")
    links = PeerLinks(cluster)
    links.start_nodes(1)
    sys.argv[1] = new_binary
    links.start_nodes(2, 3)
    cluster.require_ready(*cluster.node_ids)
    cluster.run_client("member", "transfer-leader", "1")
    cluster.put_value("container", "0")
    time.sleep(2)
    for peer_id in (1, 2):
        links.delay_seconds[peer_id, 3] = links.delay_seconds[3, peer_id] = DELAY_SECONDS
    time.sleep(0 if VARIANT == "rise" else 5)
    statuses = []
    for request in [("PUT", "/v1/kv/container", b"1"), ("GET", "/v1/kv/container")] * 4:
        statuses.append(cluster.send_request(3, *request)[0])
        time.sleep(1)
    harness.require_setup(cluster.get_status()["role"] == "leader", "node 1 still leads", cluster.get_status())
    return set(statuses) == {200}, f"statuses of the writes and reads: {statuses}"


harness.run_case(check_behavior, "every request on the distant follower succeeds")
