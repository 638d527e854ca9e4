"""A node that copies only records waits for its dead source as long as the copy has taken, although another peer could continue it. No write commits meanwhile.

Input: three nodes with a short WAL. Node 3 misses 36 MB of records of one key, and copies them over links of 1 MB/s. After 25 s
its source is killed, and the limit of the links ends. CASE_CONTROL=1 kills the source after 2 s, when more remains to be copied.
Expected: the two running nodes commit a write within 20 s. Node 3 keeps its records, so a change of the source costs nothing.
Actual: node 3 asks only the dead node for 25 s.
"""
import contextlib
import os
import socket
import threading
import time

import harness

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
BYTES_PER_SECOND, COPY_SECONDS, MAX_STALL_SECONDS = 1_000_000, 2 if IS_CONTROL else 25, 20
lock, is_unlimited, free_times, received_bytes = threading.Lock(), threading.Event(), {1: 0.0, 2: 0.0}, {1: 0, 2: 0}


def copy_stream(source, target, peer_id):
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            if peer_id and not is_unlimited.is_set():
                with lock:
                    free_times[peer_id] = free_time = max(free_times[peer_id], time.monotonic() - 0.02) + len(data) / BYTES_PER_SECOND
                    received_bytes[peer_id] += len(data)
                time.sleep(max(free_time - time.monotonic(), 0))
            target.sendall(data)
    for connection in (source, target):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def start_link_proxy(cluster, peer_id):
    """Returns the flag that routes a node's connections to peer_id through a new proxy."""
    port = harness.reserve_port()
    listener = socket.create_server(("127.0.0.1", port))

    def accept_connections():
        while True:
            source = listener.accept()[0]
            try:
                target = socket.create_connection(("127.0.0.1", cluster.peer_ports[peer_id]))
            except OSError:
                source.close()
                continue
            for connection in (source, target):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for arguments in ((source, target, None), (target, source, peer_id)):
                threading.Thread(target=copy_stream, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"--peer-route={peer_id}=127.0.0.1:{port}"


def check_behavior():
    cluster = harness.Cluster(3, "--insecure", "--snapshot-interval=20", "--chunk-size=1MiB")
    for node_id in cluster.node_ids:
        path = cluster.get_node_directory(node_id) / "config.toml"
        path.write_text(f'wal_retention = "1MiB"\nleader_priority = {int(node_id == 1)}\n' + path.read_text())
    cluster.start_all_nodes()
    harness.require_setup(harness.wait_until(lambda: cluster.get_status(1).get("role") == "leader", 20), "node 1 leads", cluster.get_status(1))
    cluster.wait_until_signed()
    cluster.stop_nodes(3)
    # The small writes move the oldest base beyond the large ones, so that the copy begins with the records alone.
    for value_bytes in [300_000] * 120 + [10] * 900:
        harness.require_setup(cluster.send_request(1, "PUT", "/v1/kv/document", os.urandom(value_bytes))[0] == 200, "a commit", cluster.get_status(1))
    cluster.start_nodes(3, flags=[start_link_proxy(cluster, 1), start_link_proxy(cluster, 2)])
    harness.require_setup(harness.wait_until(lambda: "copying ledger" in cluster.get_status(3).get("detail", ""), 20), "node 3 copies records", cluster.get_status(3))
    time.sleep(COPY_SECONDS)
    detail, source_id = cluster.get_status(3).get("detail", ""), max(received_bytes, key=received_bytes.get)
    harness.require_setup("copying ledger" in detail, "node 3 still copies records", detail)
    cluster.kill_nodes(source_id)
    is_unlimited.set()
    kill_time = time.monotonic()
    is_committed = harness.wait_until(lambda: cluster.send_request(3 - source_id, "PUT", "/v1/kv/later?timeout=1s", "1")[0] == 200, 55)
    stall_seconds = time.monotonic() - kill_time
    return is_committed and stall_seconds < MAX_STALL_SECONDS, f"node {source_id} is killed at {detail!r}; is_committed={is_committed} after {stall_seconds:.0f} s"


harness.run_case(check_behavior, f"a write commits within {MAX_STALL_SECONDS} s of the kill")
