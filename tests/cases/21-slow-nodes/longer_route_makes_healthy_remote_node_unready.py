#!/usr/bin/env python3
"""When the route to a site becomes longer, its healthy node reports not ready and refuses writes for more than 10 s.

Input: nodes 1 and 2 share a site, and node 3 is 6 ms of round trip away. Each node has eight terminals with 10 writes a second. The round trip
then rises to 160 ms, without loss or a rate limit. CASE_CONTROL=1 has 160 ms from the start.
Expected: node 3 is not judged slow, since distance does not count. Its terminals would need the same route to reach any other node.
Actual: its limit uses the former round trip for 5 to 10 s, and three samples suffice, so it sheds its writers and is not ready."""
import contextlib
import http.client
import json
import os
import queue
import socket
import threading
import time

from harness import Cluster, require_setup, reserve_port, run_case, wait_until

SHORT_DELAY_SECONDS, LONG_DELAY_SECONDS, REMOTE_ID = 0.003, 0.08, 3
link = {"delay_seconds": LONG_DELAY_SECONDS if os.environ.get("CASE_CONTROL") == "1" else SHORT_DELAY_SECONDS}


def start_thread(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


def copy_stream(source, target):
    segments = queue.SimpleQueue()

    def send_segments():
        with contextlib.suppress(OSError):
            while segment := segments.get():
                time.sleep(max(segment[0] - time.monotonic(), 0))
                target.sendall(segment[1])
            target.shutdown(socket.SHUT_RDWR)

    start_thread(send_segments)
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            segments.put((time.monotonic() + link["delay_seconds"], data))
    segments.put(None)


def start_link_proxy(cluster, target_id):
    """Returns the flag that routes a node's connections to target_id through a new proxy."""
    port = reserve_port()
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
            start_thread(copy_stream, source, target)
            start_thread(copy_stream, target, source)

    start_thread(accept_connections)
    return f"--peer-route={target_id}=127.0.0.1:{port}"


def run_terminal(port, key, statuses):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=15)
    with contextlib.suppress(OSError, http.client.HTTPException):
        while True:
            start_time = time.monotonic()
            connection.request("PUT", "/v1/kv/" + key, "1")
            response = connection.getresponse()
            response.read()
            statuses.append(response.status)
            time.sleep(max(start_time + 0.1 - time.monotonic(), 0))


def check_behavior():
    cluster = Cluster(3, "--insecure")
    path = cluster.get_node_directory(1) / "config.toml"
    path.write_text("leader_priority = 1\n" + path.read_text())
    for node_id in (1, 2):
        cluster.start_nodes(node_id, flags=[start_link_proxy(cluster, REMOTE_ID)])
    cluster.start_nodes(REMOTE_ID, flags=[start_link_proxy(cluster, 1), start_link_proxy(cluster, 2)])
    cluster.require_ready(*cluster.node_ids)
    require_setup(wait_until(lambda: cluster.get_status().get("role") == "leader", 20), "node 1 leads", cluster.get_status().get("role"))
    statuses = {node_id: [] for node_id in cluster.node_ids}
    for node_id in cluster.node_ids:
        for index in range(8):
            start_thread(run_terminal, cluster.client_ports[node_id], f"gate/{node_id}/{index}", statuses[node_id])
    time.sleep(5)
    link["delay_seconds"], unready_count = LONG_DELAY_SECONDS, 0
    for _ in range(36):
        time.sleep(0.5)
        unready_count += "several times as long" in json.dumps(cluster.send_request(REMOTE_ID, "GET", "/readyz")[1])
    require_setup(statuses[REMOTE_ID].count(200) > 300, "node 3 commits 300 writes", statuses[REMOTE_ID].count(200))
    return unready_count == 0, f"node 3 is not ready as a slow node for about {unready_count / 2} s, and refuses {statuses[REMOTE_ID].count(503)} writes"


run_case(check_behavior, "the healthy remote node is not judged slow")
