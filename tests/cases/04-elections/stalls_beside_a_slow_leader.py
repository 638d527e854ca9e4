"""A leader whose saturated links carry more than 64 KiB/s keeps its leadership, and almost no write is answered within its timeout.

Input: five nodes. 100 clients write values of 20 kB with a timeout of 3 s. Then each peer link of the leader carries 150 kB/s.
Expected: the other four nodes have fast links, so one of them leads, and writes succeed again.
Actual: the leader commits at the rate of its links, behind a backlog of more than 3 s. An election by chance lets the case pass.

With CASE_CONTROL=1 the links of a follower are slow instead.
"""
import os
import pathlib
import sys
import threading
import time

import harness

sys.path.append(str(pathlib.Path(__file__).resolve().parent.parent / "03-restore"))
from recover_drops_acknowledged_write_of_survivor_links import PeerLinks

LINK_BYTES_PER_SECOND = 150_000
VALUE_BYTES = 20_000


def check_behavior():
    cluster = harness.Cluster(5, "--insecure")
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    success_times, stop_event = [], threading.Event()

    def write_values(client_index):
        while not stop_event.wait(1):
            if cluster.send_request(client_index % 5 + 1, "PUT", f"/v1/kv/{client_index}?timeout=3s", os.urandom(VALUE_BYTES))[0] == 200:
                success_times.append(time.monotonic())

    for client_index in range(100):
        threading.Thread(target=write_values, args=(client_index,), daemon=True).start()
    time.sleep(4)
    leader_id = cluster.get_status().get("leader_id")
    harness.require_setup(leader_id and success_times, "a leader and a successful write", "none")
    slow_node_id = leader_id % 5 + 1 if os.environ.get("CASE_CONTROL") == "1" else leader_id
    for peer_id in cluster.node_ids:
        links.bytes_per_second[slow_node_id, peer_id] = links.bytes_per_second[peer_id, slow_node_id] = LINK_BYTES_PER_SECOND
    time.sleep(25)
    stop_event.set()
    success_count = sum(success_time > time.monotonic() - 10 for success_time in success_times)
    return success_count >= 20, f"{success_count} writes succeeded in the last 10 s; the leader went from {leader_id} to {cluster.get_status(leader_id).get('leader_id')}"


harness.run_case(check_behavior, "20 or more writes succeed from 15 to 25 s after the links slow down")
