"""A follower with a round trip of 300 ms refuses writes and reads while clients read on it.

Input: three nodes without a fault. The links of one follower have a round trip of 300 ms. On it, four clients read and one writes twice a second.
Expected: every write commits, as it does without the readers (docs/reference/guarantees.md#fault-model).
Actual: each write is overdue after 50 ms and starts route queries, which expire after about 200 ms, before their answers. Writes get 503 quorum_lost, and most reads get 503.
--control or CASE_CONTROL=1 omits the readers."""
import collections
import os
import sys
import threading
import time

import harness
from full_disk_with_longest_log_blocks_elections_links import PeerLinks

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]
DELAY_SECONDS = 0.15
LOAD_SECONDS = 20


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
    time.sleep(2)
    end_time, read_statuses, write_statuses = time.monotonic() + LOAD_SECONDS, [], []

    def send_requests(statuses, interval_seconds, *request):
        while time.monotonic() < end_time:
            statuses.append(cluster.send_request(3, *request)[0])
            time.sleep(interval_seconds)

    for _ in range(0 if IS_CONTROL else 4):
        threading.Thread(target=send_requests, args=(read_statuses, 0.01, "GET", "/v1/kv/container"), daemon=True).start()
    time.sleep(2)
    send_requests(write_statuses, 0.3, "PUT", "/v1/kv/container", b"1")
    harness.require_setup(cluster.get_status()["role"] == "leader", "node 1 still leads", cluster.get_status())
    return set(write_statuses) == {200}, f"write statuses: {dict(collections.Counter(write_statuses))}; read statuses: {dict(collections.Counter(read_statuses))}"


harness.run_case(check_behavior, "every write on the distant follower commits")
