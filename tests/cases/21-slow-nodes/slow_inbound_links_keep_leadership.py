"""A leader whose inbound links have slowed down keeps the leadership, and nothing commits, although its followers are a fast majority.

Input: three nodes, of which node 1 has leader_priority = 1, under 600 handoffs a second through nodes 2 and 3. Proxies limit
the bytes from each peer to node 1 to 30 kB/s. The bytes from node 1, and those between nodes 2 and 3, stay fast.
CASE_CONTROL=1 gives the priority to node 2 instead, so the slow links are those of a follower.
Expected: from 30 s to 45 s after the fault, the cluster commits at least half of the load.
Actual: the requests expire on their way, so the leader's own links have no queue. It stays, and commits nothing.
"""
import collections
import contextlib
import os
import socket
import subprocess
import threading
import time

import harness

LEADER_ID = 2 if os.environ.get("CASE_CONTROL") else 1
HANDOFF_RATE, BYTES_PER_SECOND, SEGMENT_BYTES, MEASURED_SECONDS = 600, 30_000, 1400, 15
sent_bytes, limits, free_times, lock = collections.Counter(), {}, collections.defaultdict(float), threading.Lock()


def copy_stream(source, target, link):
    with contextlib.suppress(OSError):
        while data := source.recv(SEGMENT_BYTES if link in limits else 1 << 16):
            if link in limits:
                with lock:
                    free_times[link] = free_time = max(free_times[link], time.monotonic() - 0.005) + len(data) / limits[link]
                time.sleep(max(free_time - time.monotonic(), 0))
            sent_bytes[link] += len(data)
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def start_link_proxy(cluster, source_id, target_id):
    """Returns the flag that routes source_id's connections to target_id through a new proxy."""
    port = harness.reserve_port()
    listener = socket.create_server(("127.0.0.1", port))

    def accept_connections():
        while True:
            source = listener.accept()[0]
            try:
                target = socket.create_connection(("127.0.0.1", cluster.peer_ports[target_id]))
            except OSError:
                source.close()
                continue
            for connection in (source, target):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for arguments in ((source, target, (source_id, target_id)), (target, source, (target_id, source_id))):
                threading.Thread(target=copy_stream, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"--peer-route={target_id}=127.0.0.1:{port}"


def get_version(cluster, node_id):
    return harness.parse_version(cluster.get_status(node_id)["committed"])


def check_behavior():
    cluster = harness.Cluster(3, "--insecure")
    path = cluster.get_node_directory(LEADER_ID) / "config.toml"
    path.write_text("leader_priority = 1\n" + path.read_text())
    cluster.start_nodes(1, flags=[start_link_proxy(cluster, 1, 2), start_link_proxy(cluster, 1, 3)])
    for node_id in (2, 3):
        cluster.start_nodes(node_id, flags=[start_link_proxy(cluster, node_id, 1)])
    cluster.require_ready(*cluster.node_ids)
    harness.require_setup(harness.wait_until(lambda: cluster.get_status(LEADER_ID).get("role") == "leader", 20), f"node {LEADER_ID} leads", cluster.get_status(LEADER_ID))
    harness.start_ledgerkv(["bench", *cluster.get_endpoint_flags(2, 3), f"--rate={HANDOFF_RATE}", "--terminals=100", "--keys=1000", "--event-keys=1000",
                            "--distribution=uniform", "--duration=80s"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    harness.require_setup(harness.wait_until(lambda: get_version(cluster, 2) > 4 * HANDOFF_RATE, 10), "the load commits", cluster.get_status(2))
    harness.require_setup(cluster.get_status(LEADER_ID).get("role") == "leader", f"node {LEADER_ID} leads before the fault", cluster.get_status(LEADER_ID).get("role"))
    limits[2, 1] = limits[3, 1] = BYTES_PER_SECOND
    time.sleep(30)
    first_version = get_version(cluster, 2)
    time.sleep(MEASURED_SECONDS)
    rate = (get_version(cluster, 2) - first_version) / MEASURED_SECONDS
    transfers = [line.partition("node_id=")[2] for line in sorted("".join(map(cluster.read_log, cluster.node_ids)).splitlines())
                 if "transferring leadership" in line]
    return rate >= HANDOFF_RATE / 2, f"{rate:.0f} versions a second under leader {cluster.get_status(2).get('leader_id')}; transfers by node: {transfers}"


harness.run_case(check_behavior, f"at least {HANDOFF_RATE // 2} versions a second")
