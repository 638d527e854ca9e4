"""After a change of its source, a rebuilding node reuses a file of the former source, discards the new one's intact base, and stays with the slow source.

Input: three idle nodes with about 30 MB of state and a short WAL. The bases of nodes 1 and 2 have files with equal modification times, as when one
kernel tick covers both writes. That happens by itself in many runs, and the case makes it certain. Node 3 starts with an empty disk.
After 2 MB, the link from its source carries 200 kB/s. CASE_CONTROL=1 makes the times differ by 1 ns.
Expected: node 3 is ready within 30 s.
Actual: it copies the fast peer's whole base, finds it invalid, deletes it, and never asks that peer again.
"""
import contextlib
import os
import shutil
import socket
import threading
import time

import harness

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
SLOW_BYTES_PER_SECOND, SOURCE_THRESHOLD_BYTES, TIMEOUT_SECONDS = 200_000, 2_000_000, 30
lock, links, received_bytes = threading.Lock(), {"slow_id": None, "free_time": 0.0}, {1: 0, 2: 0}


def delay_bytes(peer_id, byte_count):
    with lock:
        received_bytes[peer_id] += byte_count
        if not links["slow_id"] and received_bytes[peer_id] > SOURCE_THRESHOLD_BYTES:
            links["slow_id"] = peer_id
        if links["slow_id"] != peer_id:
            return
        links["free_time"] = due_time = max(links["free_time"], time.monotonic() - 0.02) + byte_count / SLOW_BYTES_PER_SECOND
    time.sleep(max(due_time - time.monotonic(), 0))


def copy_stream(source, target, peer_id, is_inbound):
    with contextlib.suppress(OSError):
        while data := source.recv(4096 if links["slow_id"] == peer_id else 1 << 16):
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


def set_file_times(cluster):
    """Gives the peers' base files of one name and size the same time, or different ones in the control. Returns how many had the same time already."""
    first, second = ({path.parts[-2:]: path for path in (cluster.get_data_directory(node_id) / "snapshots").glob("base-*/*")} for node_id in (1, 2))
    pairs = [(first[name], second[name]) for name in first.keys() & second.keys()
             if first[name].stat().st_size == second[name].stat().st_size and first[name].read_bytes() != second[name].read_bytes()]
    harness.require_setup(pairs, "base files of one name and size with different content", sorted(first))
    equal_count = sum(left.stat().st_mtime_ns == right.stat().st_mtime_ns for left, right in pairs)
    for left, right in pairs:
        os.utime(right, ns=(left.stat().st_atime_ns, left.stat().st_mtime_ns + int(IS_CONTROL)))
    return f"{equal_count} of {len(pairs)}"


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
    time.sleep(3)  # The idle peers complete their snapshots.
    equal_files = set_file_times(cluster)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_nodes(3, flags=[start_link_proxy(cluster, 1), start_link_proxy(cluster, 2)])
    start_time = time.monotonic()
    is_ready = cluster.wait_until_ready(3, timeout=TIMEOUT_SECONDS)
    harness.require_setup(slow_id := links["slow_id"], "node 3 copies files", cluster.read_log(3)[-400:])
    return is_ready, (f"is_ready={is_ready} after {time.monotonic() - start_time:.0f} s, with {received_bytes[slow_id] / 1e6:.1f} MB from the slow peer and "
                      f"{received_bytes[3 - slow_id] / 1e6:.1f} MB from the fast one; {equal_files} such files had equal times by themselves; "
                      f"detail: {cluster.get_status(3).get('detail')}")


harness.run_case(check_behavior, f"node 3 is ready within {TIMEOUT_SECONDS} s")
