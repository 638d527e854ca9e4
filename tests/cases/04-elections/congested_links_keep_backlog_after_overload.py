"""Requests that have timed out, and their copies, occupy slow links long after an overload has ended.

Input: three nodes whose peer connections carry 100 kB/s each. For 20 s, 45 clients write values of 8 kB with a timeout of 1 s. Then they stop.
Expected: a small write soon succeeds on each node.
Actual: every write timed out while the queues drained.

With CASE_CONTROL=1 there is one client, which the links can carry.
"""
import contextlib
import os
import socket
import threading
import time

import harness

BYTES_PER_SECOND = 100_000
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
    slow_node_ids.update(cluster.node_ids)
    stop_event = threading.Event()

    def write_values(client_index):
        while not stop_event.wait(0.2):
            cluster.send_request(client_index % 3 + 1, "PUT", f"/v1/kv/{client_index}?timeout=1s", os.urandom(8000))

    for client_index in range(1 if os.environ.get("CASE_CONTROL") else 45):
        threading.Thread(target=write_values, args=(client_index,), daemon=True).start()
    time.sleep(20)
    stop_event.set()
    stop_time = time.monotonic()
    has_recovered = harness.wait_until(lambda: all(cluster.send_request(node_id, "PUT", "/v1/kv/small?timeout=1s", b"1")[0] == 200 for node_id in cluster.node_ids), 25)
    return has_recovered, f"writes {'succeed' if has_recovered else 'still fail'} {time.monotonic() - stop_time:.0f} s after the overload"


harness.run_case(check_behavior, "each node commits a write within 25 s after the overload")
