"""A leader whose saturated links carry more than 64 KiB/s can keep its leadership, and almost no write is answered within its timeout.

Input: five nodes. 100 clients write values of 20 kB with a timeout of 3 s. Then each peer connection of the leader carries 200 kB/s, so heartbeats do not wait behind entries.
Expected: the other four nodes have fast links, so one of them leads, and writes succeed again.
Actual: the leader commits at the rate of its links, behind a backlog of more than 3 s. In most runs an election lets the case pass.

With CASE_CONTROL=1 the links of a follower are slow instead.
"""
import contextlib
import os
import socket
import threading
import time

import harness

BYTES_PER_SECOND = 200_000
VALUE_BYTES = 20_000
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
    cluster = harness.Cluster(5, "--insecure")
    for node_id in cluster.node_ids:
        cluster.start_nodes(node_id, flags=[start_peer_proxy(cluster, node_id, peer_id) for peer_id in cluster.node_ids if peer_id != node_id])
    cluster.require_ready(*cluster.node_ids)
    success_times, stop_event = [], threading.Event()

    def write_values(client_index):
        while not stop_event.wait(1):
            with contextlib.suppress(OSError):
                if cluster.send_request(client_index % 5 + 1, "PUT", f"/v1/kv/{client_index}?timeout=3s", os.urandom(VALUE_BYTES))[0] == 200:
                    success_times.append(time.monotonic())

    for client_index in range(100):
        threading.Thread(target=write_values, args=(client_index,), daemon=True).start()
    time.sleep(4)
    leader_id = cluster.get_status().get("leader_id")
    harness.require_setup(leader_id and success_times, "a leader and a successful write", "none")
    slow_node_ids.add(leader_id % 5 + 1 if os.environ.get("CASE_CONTROL") == "1" else leader_id)
    time.sleep(25)
    stop_event.set()
    success_count = sum(success_time > time.monotonic() - 10 for success_time in success_times)
    return success_count >= 20, f"{success_count} writes succeeded in the last 10 s; the leader went from {leader_id} to {cluster.get_status().get('leader_id')}"


harness.run_case(check_behavior, "20 or more writes succeed from 15 to 25 s after the links slow down")
