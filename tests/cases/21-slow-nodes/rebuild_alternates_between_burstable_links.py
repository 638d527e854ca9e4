"""A rebuilding node changes its source every few seconds and deletes its downloads each time, if both links permit bursts.

Input: three idle nodes with about 30 MB of state and a short WAL. Node 3 starts with an empty disk. Its link from each peer is a
token bucket of 1 MB/s with a burst of 6 MB. No connection fails. CASE_CONTROL=1 reduces the burst to 64 kB, so both links are only slower.
Expected: node 3 is ready within 60 s. It needs about 30 s without the bursts.
Actual: the probe of the idle link always fits into its burst, so node 3 alternates between nodes 1 and 2, and is never ready.
"""
import base64
import contextlib
import os
import shutil
import socket
import threading
import time

import harness

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
ROW_COUNT, VALUE_BYTES, BYTES_PER_SECOND, TIMEOUT_SECONDS = 5000, 4000, 1_000_000, 60
BURST_BYTES = 64_000 if IS_CONTROL else 6_000_000
lock, free_times, received_bytes = threading.Lock(), {1: 0.0, 2: 0.0}, {1: 0, 2: 0}


def copy_stream(source, target, peer_id):
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            if peer_id:
                with lock:
                    free_time = max(free_times[peer_id], time.monotonic() - BURST_BYTES / BYTES_PER_SECOND) + len(data) / BYTES_PER_SECOND
                    free_times[peer_id] = free_time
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
            source, target = listener.accept()[0], socket.create_connection(("127.0.0.1", cluster.peer_ports[peer_id]))
            for connection in (source, target):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for arguments in ((source, target, None), (target, source, peer_id)):
                threading.Thread(target=copy_stream, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"--peer-route={peer_id}=127.0.0.1:{port}"


def count_download_bytes(cluster):
    with contextlib.suppress(FileNotFoundError):
        return sum(path.stat().st_size for path in (cluster.get_data_directory(3) / "catchup/downloads").iterdir())
    return 0


def check_behavior():
    cluster = harness.Cluster(3, "--insecure", "--snapshot-interval=20", "--chunk-size=256KiB")
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text('wal_retention = "1MiB"\n' + path.read_text())
    cluster.start_all_nodes()
    rows = "".join(f"row/{index:05},{base64.b64encode(os.urandom(VALUE_BYTES)).decode()}\n" for index in range(ROW_COUNT))
    cluster.run_client("import", "-", input_text="key,value\n" + rows)
    # Small writes move the oldest base beyond the rows, so that the copy consists mostly of that base.
    for index in range(900):
        cluster.put_value("padding", str(index))
    cluster.wait_until_signed()
    cluster.kill_nodes(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_nodes(3, flags=[start_link_proxy(cluster, 1), start_link_proxy(cluster, 2)])
    start_time, samples = time.monotonic(), []

    def is_ready():
        samples.append(count_download_bytes(cluster))
        return cluster.send_request(3, "GET", "/readyz", timeout=3)[0] == 200

    has_ended = harness.wait_until(is_ready, TIMEOUT_SECONDS, 0.25)
    harness.require_setup("catching up from peers" in cluster.read_log(3), "node 3 copies files", cluster.read_log(3)[-400:])
    deletion_count = sum(later < earlier / 2 for earlier, later in zip(samples, samples[1:]))
    return has_ended, (f"is_ready={has_ended} after {time.monotonic() - start_time:.0f} s, with {received_bytes[1] / 1e6:.0f} MB from node 1 and "
                       f"{received_bytes[2] / 1e6:.0f} MB from node 2; the downloads were deleted {deletion_count} times; detail: {cluster.get_status(3).get('detail')}")


harness.run_case(check_behavior, f"node 3 is ready within {TIMEOUT_SECONDS} s")
