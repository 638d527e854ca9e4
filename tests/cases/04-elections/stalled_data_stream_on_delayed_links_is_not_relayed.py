"""A follower whose data stream to the leader stalls relays its writes late while it also gets reads.

Input: three nodes with a delay of 50 ms in each direction. Node 1 leads, and its data connections with node 3 stall, also new ones. One client writes through node 3, and another reads.
Expected: "The follower relays its writes through a peer" (docs/internals/failure-detection.md).
Actual: the first write gets status 504.

With CASE_CONTROL=1 no client reads.
"""
import contextlib
import os
import queue
import socket
import threading
import time

import harness

DELAY_SECONDS = float(os.environ.get("CASE_DELAY_SECONDS", 0.05))
stall_event = threading.Event()


def start_thread(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


def receive_segments(source, segments):
    with contextlib.suppress(OSError):
        while segment := source.recv(16384):
            segments.put((time.monotonic() + DELAY_SECONDS, segment))
    segments.put(None)


def send_segments(segments, destination, may_stall):
    with contextlib.suppress(OSError):
        for send_time, segment in iter(segments.get, None):
            time.sleep(max(0, send_time - time.monotonic()))
            if may_stall and stall_event.is_set():
                return
            destination.sendall(segment)
        destination.shutdown(socket.SHUT_RDWR)


def start_peer_proxy(cluster, node_id, peer_id):
    port = harness.reserve_port()
    listener = socket.create_server(("127.0.0.1", port))

    def forward_connection(inbound):
        try:
            outbound = socket.create_connection(("127.0.0.1", cluster.peer_ports[peer_id]))
            may_stall = {node_id, peer_id} == {1, 3} and b"/stream/data" in inbound.recv(100, socket.MSG_PEEK)
        except OSError:
            inbound.close()
            return
        for source, destination in ((inbound, outbound), (outbound, inbound)):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            segments = queue.Queue()
            start_thread(receive_segments, source, segments)
            start_thread(send_segments, segments, destination, may_stall)

    def accept_connections():
        while True:
            start_thread(forward_connection, listener.accept()[0])

    start_thread(accept_connections)
    return f"--peer-route={peer_id}=127.0.0.1:{port}"


def check_behavior():
    cluster = harness.Cluster(3, "--insecure")
    for node_id in cluster.node_ids:
        cluster.start_nodes(node_id, flags=[start_peer_proxy(cluster, node_id, peer_id) for peer_id in cluster.node_ids if peer_id != node_id])
    cluster.require_ready(*cluster.node_ids)
    cluster.run_client("member", "transfer-leader", 1)
    for index in range(10):
        harness.require_setup(cluster.send_request(3, "PUT", "/v1/kv/first", "1")[0] == 200, "a write commits through node 3", index)

    def read_values():
        while True:
            cluster.send_request(3, "GET", "/v1/kv/first?timeout=4s")
            time.sleep(0.05)

    if not os.environ.get("CASE_CONTROL"):
        start_thread(read_values)
    time.sleep(1)
    stall_event.set()
    statuses = [cluster.send_request(3, "PUT", f"/v1/kv/{index}?timeout=3s", "1")[0] for index in range(4)]
    values = [cluster.get_value(str(index)) for index in range(4)]
    return statuses == [200] * 4, f"the writes get {statuses}, and the leader has the values {values}"


harness.run_case(check_behavior, "four writes get status 200")
