"""A rebuilt node copies all old chunks from one slow peer with connection resets, although another peer is fast and healthy.

Input: three idle nodes with 24 MB of records of one key. Node 3 starts with an empty disk. The link from the first peer that sends it 5 MB,
which is during the copy of the old chunks, then carries 100 kB/s, and a proxy resets its connections every 8 s. CASE_CONTROL=1 omits the limit.
Expected: node 3 has every chunk within 40 s.
Actual: it resumes each chunk from the slow peer, at the rate of that link.
"""
import contextlib
import os
import shutil
import socket
import threading
import time

import harness

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
BYTES_PER_SECOND, SOURCE_THRESHOLD_BYTES, RESET_INTERVAL_SECONDS, TIMEOUT_SECONDS = 1e9 if IS_CONTROL else 100_000, 5_000_000, 8, 40
lock, slow_link, received_bytes, open_sockets = threading.Lock(), {"peer_id": None, "free_time": 0.0}, {1: 0, 2: 0}, {1: set(), 2: set()}


def close_sockets(peer_id, sockets):
    for connection in sockets:
        open_sockets[peer_id].discard(connection)
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def delay_bytes(peer_id, byte_count):
    with lock:
        received_bytes[peer_id] += byte_count
        if not slow_link["peer_id"] and received_bytes[peer_id] > SOURCE_THRESHOLD_BYTES:
            slow_link["peer_id"] = peer_id
            received_bytes.update({1: 0, 2: 0})
        if slow_link["peer_id"] != peer_id:
            return
        slow_link["free_time"] = free_time = max(slow_link["free_time"], time.monotonic() - 0.02) + byte_count / BYTES_PER_SECOND
    time.sleep(max(free_time - time.monotonic(), 0))


def copy_stream(source, target, peer_id, is_inbound):
    with contextlib.suppress(OSError):
        while data := source.recv(1400 if slow_link["peer_id"] == peer_id else 1 << 16):
            if is_inbound:
                delay_bytes(peer_id, len(data))
            target.sendall(data)
    close_sockets(peer_id, [source, target])


def start_link_proxy(cluster, peer_id):
    """Returns the flag that routes a node's connections to peer_id through a new proxy."""
    port = harness.reserve_port()
    listener = socket.create_server(("127.0.0.1", port))

    def accept_connections():
        while True:
            source, target = listener.accept()[0], socket.create_connection(("127.0.0.1", cluster.peer_ports[peer_id]))
            for connection in (source, target):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                open_sockets[peer_id].add(connection)
            for arguments in ((source, target, peer_id, False), (target, source, peer_id, True)):
                threading.Thread(target=copy_stream, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"--peer-route={peer_id}=127.0.0.1:{port}"


def reset_connections():
    while True:
        time.sleep(RESET_INTERVAL_SECONDS)
        if peer_id := slow_link["peer_id"]:
            close_sockets(peer_id, list(open_sockets[peer_id]))


def check_behavior():
    cluster = harness.Cluster(3, "--insecure", "--snapshot-interval=20", "--chunk-size=1MiB")
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text('wal_retention = "1MiB"\n' + path.read_text())
    cluster.start_all_nodes()
    for index in range(80):
        harness.require_setup(cluster.send_request(1, "PUT", "/v1/kv/document", os.urandom(300_000))[0] == 200, "a commit", cluster.get_status(1))
    # Small writes move the oldest base beyond the large ones.
    for index in range(900):
        cluster.put_value("padding", str(index))
    cluster.wait_until_signed()
    cluster.kill_nodes(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_nodes(3, flags=[start_link_proxy(cluster, 1), start_link_proxy(cluster, 2)])
    start_time = time.monotonic()
    threading.Thread(target=reset_connections, daemon=True).start()
    has_chunks = harness.wait_until(lambda: "copied the old chunks" in cluster.read_log(3), TIMEOUT_SECONDS)
    slow_id = slow_link["peer_id"]
    harness.require_setup(slow_id and "copying old chunks" in cluster.read_log(3), "node 3 copies old chunks", cluster.read_log(3)[-400:])
    return has_chunks, (f"has_chunks={has_chunks} after {time.monotonic() - start_time:.0f} s, with {received_bytes[slow_id] / 1e6:.1f} MB from the slow peer and "
                      f"{received_bytes[3 - slow_id] / 1e6:.1f} MB from the fast one")


harness.run_case(check_behavior, f"node 3 has every chunk within {TIMEOUT_SECONDS} s")
