"""A follower with a slow link refuses reads while it forwards large writes.

Input: three nodes without a fault. The links of one follower carry 1.25 MB/s. On that follower, four clients read and one writes values of 900 kB.
Expected: every read and write succeeds (docs/reference/guarantees.md#fault-model).
Actual: the route queries wait behind each value, so the follower relays its writes and answers reads with 503, although the leader confirms them.
--control or CASE_CONTROL=1 writes small values."""
import collections
import os
import sys
import threading
import time

import harness
from full_disk_with_longest_log_blocks_elections_links import PeerLinks

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]
BYTES_PER_SECOND = 1_250_000
LOAD_SECONDS = 12


def check_behavior():
    cluster = harness.Cluster(3, "--insecure")
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    cluster.run_client("member", "transfer-leader", "1")
    cluster.put_value("container", "0")
    links.bytes_per_second[1, 3] = links.bytes_per_second[3, 1] = links.bytes_per_second[2, 3] = links.bytes_per_second[3, 2] = BYTES_PER_SECOND
    end_time, read_statuses, write_statuses = time.monotonic() + LOAD_SECONDS, [], []

    def send_requests(statuses, interval_seconds, *request):
        while time.monotonic() < end_time:
            statuses.append(cluster.send_request(3, *request)[0])
            time.sleep(interval_seconds)

    for _ in range(4):
        threading.Thread(target=send_requests, args=(read_statuses, 0.01, "GET", "/v1/kv/container"), daemon=True).start()
    time.sleep(2)
    send_requests(write_statuses, 0.3, "PUT", "/v1/kv/large", os.urandom(1 if IS_CONTROL else 900_000))
    harness.require_setup(cluster.get_status()["role"] == "leader", "node 1 still leads", cluster.get_status())
    return set(write_statuses + read_statuses) == {200}, f"write statuses: {dict(collections.Counter(write_statuses))}; read statuses: {dict(collections.Counter(read_statuses))}"


harness.run_case(check_behavior, "every request on the follower succeeds")
