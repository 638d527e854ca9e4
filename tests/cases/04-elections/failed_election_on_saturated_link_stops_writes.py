"""A leader that asks for an election on a saturated link, while the third node is down, stops all writes while the load lasts.

Input: three nodes, one of which is down. 30 clients each write one value of 4 kB at a time, with a timeout of 10 s. Then each peer connection carries 50 kB/s.
Expected: a majority is connected, so about ten writes per second succeed, as before the check for saturated links.
Actual: the leader logs "saturated links" and stays the leader. A few seconds later no write succeeds any more.

With CASE_CONTROL=1 the third node runs, so the election succeeds.
"""
import contextlib
import os
import socket
import threading
import time

import harness

BYTES_PER_SECOND = 50_000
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
    cluster.wait_until_signed()
    leader_id = cluster.get_status()["leader_id"]
    if os.environ.get("CASE_CONTROL") != "1":
        cluster.kill_nodes(leader_id % 3 + 1)
    running_ids, success_times, stop_event = list(cluster.processes), [], threading.Event()

    def write_values(client_index):
        node_id = running_ids[client_index % len(running_ids)]
        while not stop_event.wait(0.1):
            if cluster.send_request(node_id, "PUT", f"/v1/kv/{client_index}?timeout=10s", os.urandom(4000))[0] == 200:
                success_times.append(time.monotonic())

    for client_index in range(30):
        threading.Thread(target=write_values, args=(client_index,), daemon=True).start()
    time.sleep(3)
    harness.require_setup(success_times, "a successful write", "none")
    slow_node_ids.update(cluster.node_ids)
    time.sleep(45)
    stop_event.set()
    success_count = sum(success_time > time.monotonic() - 20 for success_time in success_times)
    request_count = cluster.read_log(leader_id).count('msg="asking the followers for an election"')
    return success_count >= 50, f"{success_count} writes succeeded in the last 20 s, and the first leader asked for {request_count} elections"


harness.run_case(check_behavior, "50 or more writes succeed from 25 to 45 s after the links slow down")
