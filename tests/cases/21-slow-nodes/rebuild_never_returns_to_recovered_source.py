"""A rebuilding node that left a fast source during a short congestion never returns to it, and copies everything over a narrow link.

Input: three idle nodes with about 30 MB of state and a short WAL. Node 3 starts with an empty disk. The link from its first source is fast,
and the link from the other peer carries 600 kB/s. After 200 kB, the fast link carries 20 kB/s for 12 s. CASE_CONTROL=1 omits that congestion.
Expected: node 3 is ready within 25 s of the end of the congestion.
Actual: it changes to the narrow link, remembers the congested rate for the fast peer, and never probes that peer again.
"""
import contextlib
import os
import shutil
import socket
import threading
import time

import harness

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
NARROW_BYTES_PER_SECOND, CONGESTED_BYTES_PER_SECOND, SOURCE_THRESHOLD_BYTES = 600_000, 20_000, 200_000
CONGESTION_SECONDS, TIMEOUT_SECONDS = 0 if IS_CONTROL else 12, 25
lock, links, free_times, received_bytes = threading.Lock(), {"fast_id": None, "congestion_end": 0.0}, {1: 0.0, 2: 0.0}, {1: 0, 2: 0}


def get_rate_limit(peer_id):
    if links["fast_id"] == 3 - peer_id:
        return NARROW_BYTES_PER_SECOND
    return CONGESTED_BYTES_PER_SECOND if time.monotonic() < links["congestion_end"] else None


def delay_bytes(peer_id, byte_count):
    with lock:
        received_bytes[peer_id] += byte_count
        if not links["fast_id"] and received_bytes[peer_id] > SOURCE_THRESHOLD_BYTES:
            links.update(fast_id=peer_id, congestion_end=time.monotonic() + CONGESTION_SECONDS)
        if not (bytes_per_second := get_rate_limit(peer_id)):
            return
        free_times[peer_id] = due_time = max(free_times[peer_id], time.monotonic() - 0.02) + byte_count / bytes_per_second
    time.sleep(max(due_time - time.monotonic(), 0))


def copy_stream(source, target, peer_id, is_inbound):
    with contextlib.suppress(OSError):
        while data := source.recv(4096 if get_rate_limit(peer_id) or not links["fast_id"] else 1 << 16):
            if is_inbound:
                delay_bytes(peer_id, len(data))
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
            source, target = listener.accept()[0], socket.create_connection(("127.0.0.1", cluster.peer_ports[peer_id]))
            for connection in (source, target):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for arguments in ((source, target, peer_id, False), (target, source, peer_id, True)):
                threading.Thread(target=copy_stream, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"--peer-route={peer_id}=127.0.0.1:{port}"


def check_behavior():
    cluster = harness.Cluster(3, "--insecure", "--snapshot-interval=20", "--chunk-size=1MiB")
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text('wal_retention = "1MiB"\n' + path.read_text())
    cluster.start_all_nodes()
    for index in range(100):
        harness.require_setup(cluster.send_request(1, "PUT", f"/v1/kv/document/{index}", os.urandom(300_000))[0] == 200, "a commit", cluster.get_status(1))
    # Small writes move the oldest base beyond the documents.
    for index in range(900):
        cluster.put_value("padding", str(index))
    cluster.wait_until_signed()
    cluster.kill_nodes(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_nodes(3, flags=[start_link_proxy(cluster, 1), start_link_proxy(cluster, 2)])
    harness.require_setup(harness.wait_until(lambda: links["fast_id"], 20), "node 3 copies files", cluster.read_log(3)[-400:])
    time.sleep(max(links["congestion_end"] - time.monotonic(), 0))
    start_time, start_bytes, fast_id = time.monotonic(), dict(received_bytes), links["fast_id"]
    is_ready = cluster.wait_until_ready(3, timeout=TIMEOUT_SECONDS)
    fast_megabytes, narrow_megabytes = ((received_bytes[peer_id] - start_bytes[peer_id]) / 1e6 for peer_id in (fast_id, 3 - fast_id))
    return is_ready, (f"is_ready={is_ready} {time.monotonic() - start_time:.0f} s after the congestion, with {fast_megabytes:.1f} MB from the fast peer and "
                      f"{narrow_megabytes:.1f} MB over the narrow link since then; detail: {cluster.get_status(3).get('detail')}")


harness.run_case(check_behavior, f"node 3 is ready within {TIMEOUT_SECONDS} s of the end of the congestion")
