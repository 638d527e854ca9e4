"""A lasting delay of a node's links raises a clock alarm.

Input: three nodes with the same clock. The delay of one follower's peer connections rises to 3 s.
Expected: no node reports a wrong clock.
Actual: that follower reports that its clock differs from the majority's by the delay.

With CASE_CONTROL=1 the delay rises to 1 s.
"""
import contextlib
import os
import queue
import socket
import threading
import time

import harness

DELAY_SECONDS = 3
delays = {}


def copy_bytes(source, destination, node_ids):
    segments = queue.SimpleQueue()

    def send_segments():
        with contextlib.suppress(OSError):
            for due_time, segment in iter(segments.get, None):
                time.sleep(max(due_time - time.monotonic(), 0))
                destination.sendall(segment)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    threading.Thread(target=send_segments, daemon=True).start()
    with contextlib.suppress(OSError):
        while segment := source.recv(65536):
            segments.put((time.monotonic() + max(delays.get(node_id, 0) for node_id in node_ids), segment))
    segments.put(None)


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
    follower_id = cluster.get_status()["leader_id"] % 3 + 1
    for step_index in range(1, 31):
        delays[follower_id] = (1 if os.environ.get("CASE_CONTROL") else DELAY_SECONDS) * step_index / 30
        time.sleep(0.3)

    def list_clock_alarms():
        return [alarm for node_id in cluster.node_ids for alarm in cluster.get_status(node_id).get("alarms") or [] if "clock" in alarm]

    alarms = harness.wait_until(list_clock_alarms, 35)
    return not alarms, f"the clock alarms are {alarms}"


harness.run_case(check_behavior, "no clock alarm")
