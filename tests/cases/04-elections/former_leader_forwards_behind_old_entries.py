"""After an overload, the writes through a former leader wait behind the entries that it queued while it led.

Input: three nodes. Each peer connection of the leader carries 40 kB/s. For 20 s, 45 clients write values of 20 kB with a timeout of 3 s. Then they stop.
Expected: a small write soon succeeds on each node.
Actual: another node took the leadership, but every write through the former leader failed for about a minute.

With CASE_CONTROL=1 there is one client, which leaves no queue.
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
    slow_node_ids.add(cluster.get_status()["leader_id"])
    stop_event = threading.Event()

    def write_values(client_index):
        while not stop_event.wait(0.2):
            cluster.send_request(client_index % 3 + 1, "PUT", f"/v1/kv/{client_index}?timeout=3s", os.urandom(20_000))

    for client_index in range(1 if os.environ.get("CASE_CONTROL") else 45):
        threading.Thread(target=write_values, args=(client_index,), daemon=True).start()
    time.sleep(20)
    stop_event.set()
    stop_time = time.monotonic()
    has_recovered = harness.wait_until(lambda: all(cluster.send_request(node_id, "PUT", "/v1/kv/small?timeout=1s", b"1")[0] == 200 for node_id in cluster.node_ids), 25)
    return has_recovered, f"writes {'succeed' if has_recovered else 'still fail'} {time.monotonic() - stop_time:.0f} s after the overload"


harness.run_case(check_behavior, "each node commits a write within 25 s after the overload")
