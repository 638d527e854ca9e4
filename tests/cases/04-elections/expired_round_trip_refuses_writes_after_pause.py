"""A distant follower refuses writes for one round trip after a pause, although it reaches the leader.

Input: the links of node 3 have a delay of 1.5 s each way. Node 3 is paused for 11 s, and then gets one write per 500 ms.
Expected: each write commits, as before the pause (docs/internals/failure-detection.md).
Actual: the round trip estimate has expired during the pause, so the writes of the first 3 s get status 503.
CASE_CONTROL=1 pauses for 2 s."""
import os
import signal
import time

import harness
from full_disk_with_longest_log_blocks_elections_links import PeerLinks, start_thread

PAUSE_SECONDS = 2 if os.environ.get("CASE_CONTROL") else 11
WRITE_COUNT = 20


def check_behavior():
    cluster = harness.Cluster(3, "--insecure")
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    cluster.run_client("member", "transfer-leader", "1")
    for peer_id in (1, 2):
        links.delay_seconds[peer_id, 3] = links.delay_seconds[3, peer_id] = 1.5
    time.sleep(14)
    cluster.processes[3].send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS)
    cluster.processes[3].send_signal(signal.SIGCONT)
    statuses = {}

    def write_key(index):
        statuses[index] = cluster.send_request(3, "PUT", f"/v1/kv/key-{index}", b"1")[0]

    for index in range(WRITE_COUNT):
        start_thread(write_key, index)
        time.sleep(0.5)
    harness.wait_until(lambda: len(statuses) == WRITE_COUNT, 15)
    actual = [statuses.get(index) for index in range(WRITE_COUNT)]
    return set(actual) == {200}, f"statuses {actual}"


harness.run_case(check_behavior, "status 200 for each write")
