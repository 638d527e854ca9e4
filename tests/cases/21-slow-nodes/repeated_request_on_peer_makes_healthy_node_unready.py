#!/usr/bin/env python3
"""A client that repeats a committed request through one node makes another, healthy node report not ready and refuse writes.

Input: five nodes in three sites, 80 ms of round trip apart. The leader has eight terminals with 10 writes a second. Its site peer has one client, which sends
the same request four times a second. CASE_CONTROL=1 gives each of those requests a new number.
Expected: the leader stays ready, since no node commits a write sooner than it does.
Actual: a repetition needs no commit, but counts as a fast write of the follower. The leader is judged slow, and sheds its writers."""
import contextlib
import http.client
import json
import os
import queue
import socket
import threading
import time

from harness import Cluster, require_setup, reserve_port, run_case, wait_until

DELAY_SECONDS, SITES = 0.04, dict(enumerate("aabbc", 1))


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
            segments.put((time.monotonic() + DELAY_SECONDS, data))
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
    cluster = Cluster(5, "--insecure")
    path = cluster.get_node_directory(1) / "config.toml"
    path.write_text("leader_priority = 1\n" + path.read_text())
    for node_id in cluster.node_ids:
        cluster.start_nodes(node_id, flags=[start_link_proxy(cluster, peer_id) for peer_id in cluster.node_ids if SITES[peer_id] != SITES[node_id]])
    cluster.require_ready(*cluster.node_ids)
    require_setup(wait_until(lambda: cluster.get_status().get("role") == "leader", 20), "node 1 leads", cluster.get_status().get("role"))
    leader_id, follower_id, statuses, unready_count = 1, 2, [], 0
    for index in range(8):
        start_thread(run_terminal, cluster.client_ports[leader_id], f"gate/{index}", statuses)
    for index in range(60):
        number = index + 1 if os.environ.get("CASE_CONTROL") == "1" else 1
        body = {"client_id": "gate-17", "request_number": number, "writes": [{"key": "container", "value": "held by B"}]}
        cluster.send_request(follower_id, "POST", "/v1/transactions", body)
        unready_count += "several times as long" in json.dumps(cluster.send_request(leader_id, "GET", "/readyz")[1])
        time.sleep(0.25)
    require_setup(statuses.count(200) > 300, "the terminals commit 300 writes", statuses.count(200))
    return unready_count == 0, f"node {leader_id} is not ready as a slow node in {unready_count} of 60 polls, and refuses {statuses.count(503)} writes"


run_case(check_behavior, "the healthy node is not judged slow")
