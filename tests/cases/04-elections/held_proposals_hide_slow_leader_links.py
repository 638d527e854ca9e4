"""A leader whose links are below 64 KiB/s keeps its leadership, because it holds proposals during congestion.

Input: three nodes. The peer connections of the leader carry 40 kB/s each. 60 clients write values of 2 kB through all nodes, with a timeout of 1 s.
Expected: the leader is replaced (docs/internals/failure-detection.md), as in commit 7ca4e594 after about 9 s.
Actual: each hold drains the uncommitted entries, which restarts the timeout of the SaturationMonitor. Nearly every write times out.

With CASE_CONTROL=1 the slow node is a follower, so the leader already has a fast link.
"""
import contextlib
import os
import socket
import threading
import time

import harness

BYTES_PER_SECOND = 40_000
slow_node_ids = set()


def copy_bytes(source, destination, node_ids):
    with contextlib.suppress(OSError):
        while segment := source.recv(8192):
            if slow_node_ids & node_ids:
                time.sleep(len(segment) / BYTES_PER_SECOND)
            destination.sendall(segment)
    for connection in (source, destination):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def start_peer_proxy(cluster, node_id, peer_id):
    port = harness.reserve_port()
    listener = socket.create_server(("127.0.0.1", port))

    def accept_connections():
        while True:
            inbound = listener.accept()[0]
            try:
                outbound = socket.create_connection(("127.0.0.1", cluster.peer_ports[peer_id]))
            except OSError:
                inbound.close()
                continue
            for source, destination in ((inbound, outbound), (outbound, inbound)):
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=copy_bytes, args=(source, destination, {node_id, peer_id}), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"--peer-route={peer_id}=127.0.0.1:{port}"


def check_behavior():
    cluster = harness.Cluster(3, "--insecure")
    for node_id in cluster.node_ids:
        cluster.start_nodes(node_id, flags=[start_peer_proxy(cluster, node_id, peer_id) for peer_id in cluster.node_ids if peer_id != node_id])
    cluster.require_ready(*cluster.node_ids)
    cluster.run_client("member", "transfer-leader", 2 if os.environ.get("CASE_CONTROL") else 1)
    cluster.put_value("first", "1")
    time.sleep(2)
    slow_node_ids.add(1)
    stop_event, commit_times = threading.Event(), []

    def write_values(client_index):
        while not stop_event.wait(0.1):
            if cluster.send_request(client_index % 3 + 1, "PUT", f"/v1/kv/{client_index}?timeout=1s", os.urandom(2000))[0] == 200:
                commit_times.append(time.monotonic())

    for client_index in range(60):
        threading.Thread(target=write_values, args=(client_index,), daemon=True).start()
        time.sleep(0.05)
    start_time = time.monotonic()
    has_fast_leader = harness.wait_until(lambda: cluster.get_status(2).get("leader_id") in (2, 3), 30)
    elapsed_seconds = time.monotonic() - start_time
    time.sleep(5)
    stop_event.set()
    commit_rate = sum(commit_time > start_time + elapsed_seconds for commit_time in commit_times) / 5
    return has_fast_leader, f"the slow node {'does not lead' if has_fast_leader else 'leads'} after {elapsed_seconds:.0f} s, and then {commit_rate:.0f} writes commit per second"


harness.run_case(check_behavior, "a node with a fast link leads within 30 s")
