"""A slow link from the leader to a relay leaves the relay's site peer behind too, although that peer's own link is fast.

Input: five nodes in the sites a, a, b, b and c, with node 1 as the leader and 20 ms of round trip from it to the other sites, under 60 puts
of 30 kB a second. A proxy limits the bytes from node 1 to the relay of site b to 45% of the log's rate. Connections take turns
on that link, as behind fair queueing, so heartbeats do not wait behind the log. CASE_CONTROL=1 omits the limit.
Expected: from 8 s to 20 s after the limit, the relay's site peer serves most linearizable reads within 1 s.
Actual: the leader keeps the relay, since its round trip has not doubled. Both nodes of the site fall behind, and their reads time out.
"""
import base64
import collections
import contextlib
import os
import queue
import socket
import threading
import time

import harness

IS_CONTROL = bool(os.environ.get("CASE_CONTROL"))
SITES = {1: "a", 2: "a", 3: "b", 4: "b", 5: "c"}
WRITER_COUNT, WRITE_INTERVAL_SECONDS, RANDOM_BYTES = 6, 0.1, 22_500
LIMIT_BYTES_PER_SECOND, SEGMENT_BYTES, DELAY_SECONDS = 600_000, 1400, 0.01
limits, free_times, lock = {}, collections.defaultdict(float), threading.Lock()


def read_stream(source, segments):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            segments.put((time.monotonic() + DELAY_SECONDS, data))
    segments.put(None)


def write_stream(segments, target, link):
    with contextlib.suppress(OSError):
        for due_time, data in iter(segments.get, None):
            time.sleep(max(due_time - time.monotonic(), 0))
            step = SEGMENT_BYTES if link in limits else len(data)
            for offset in range(0, len(data), step):
                segment = data[offset:offset + step]
                if link in limits:
                    with lock:
                        free_times[link] = free_time = max(free_times[link], time.monotonic() - 0.005) + len(segment) / limits[link]
                    time.sleep(max(free_time - time.monotonic(), 0))
                target.sendall(segment)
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
            for reader, writer, link in ((source, target, (source_id, target_id)), (target, source, (target_id, source_id))):
                writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                segments = queue.Queue(64)
                threading.Thread(target=read_stream, args=(reader, segments), daemon=True).start()
                threading.Thread(target=write_stream, args=(segments, writer, link), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"--peer-route={target_id}=127.0.0.1:{port}"


def write_values(cluster, index):
    time.sleep(index * WRITE_INTERVAL_SECONDS / WRITER_COUNT)
    while True:
        due_time = time.monotonic() + WRITE_INTERVAL_SECONDS
        cluster.send_request(1, "PUT", f"/v1/kv/w{index}", base64.b64encode(os.urandom(RANDOM_BYTES)))
        time.sleep(max(due_time - time.monotonic(), 0))


def find_relayed_link(cluster):
    followers = cluster.get_status(1).get("replication", {}).get("followers", [])
    return next(((follower["relay_id"], follower["id"]) for follower in followers if follower.get("relay_id")), None)


def find_stable_link(cluster):
    """Returns the relay and its follower, or None unless that route is in use throughout 1 s."""
    link = find_relayed_link(cluster)
    for _ in range(5):
        time.sleep(0.2)
        if find_relayed_link(cluster) != link:
            return None
    return link


def check_behavior():
    cluster = harness.Cluster(5, "--insecure")
    for node_id, site in SITES.items():
        path = cluster.get_node_directory(node_id) / "config.toml"
        path.write_text(f'site = "{site}"\nleader_priority = {int(node_id == 1)}\n' + path.read_text())
    cluster.start_nodes(1, flags=[start_link_proxy(cluster, 1, node_id) for node_id in (3, 4, 5)])
    cluster.start_nodes(2)
    for node_id in (3, 4, 5):
        cluster.start_nodes(node_id, flags=[start_link_proxy(cluster, node_id, 1)])
    cluster.require_ready(*cluster.node_ids)
    harness.require_setup(harness.wait_until(lambda: cluster.get_status(1).get("role") == "leader", 30), "node 1 leads", cluster.get_status(1))
    for index in range(WRITER_COUNT):
        threading.Thread(target=write_values, args=(cluster, index), daemon=True).start()
    time.sleep(3)
    link = harness.wait_until(lambda: find_stable_link(cluster), 30)
    harness.require_setup(link, "a follower relays to its site peer", cluster.get_status(1).get("replication"))
    relay_id, follower_id = link
    if not IS_CONTROL:
        limits[1, relay_id] = LIMIT_BYTES_PER_SECOND
    time.sleep(8)
    statuses, deadline = collections.Counter(), time.monotonic() + 12
    while (due_time := time.monotonic() + 1) < deadline:
        statuses[cluster.send_request(follower_id, "GET", "/v1/kv?prefix=absent&timeout=1s")[0]] += 1
        time.sleep(max(due_time - time.monotonic(), 0))
    status = cluster.get_status(1)
    harness.require_setup(status.get("role") == "leader", "node 1 still leads", status.get("role"))
    lag = harness.parse_version(status["committed"]) - harness.parse_version(cluster.get_status(follower_id)["committed"])
    return statuses[200] > statuses.total() / 2, (
        f"node {follower_id} is {max(lag, 0)} versions behind, its reads have the statuses {dict(statuses)}, and the relayed link was {link} and is {find_relayed_link(cluster)}")


harness.run_case(check_behavior, "the relay's site peer serves most reads")
