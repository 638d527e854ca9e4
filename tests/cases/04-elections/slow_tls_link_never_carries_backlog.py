"""A follower behind a slow link with TLS never receives a backlog of 40 kB.

Input: three nodes with TLS. Node 3 is stopped during one write of 40 kB. After its start, each connection to its peer port carries 8 kB/s.
Expected: it is ready after about 5 s of transfer.
Actual: no byte of a TLS record is acknowledged before all 16 KiB have arrived. The leader takes the data stream for stalled, replaces it, and sends the entry again.
CASE_CONTROL=1 uses the same link without TLS."""
import contextlib
import math
import os
import socket
import threading
import time

import harness

LINK_BYTES_PER_SECOND = int(os.environ.get("CASE_LINK_RATE", 8000))


def forward_bytes(source, destination, bytes_per_second):
    with contextlib.suppress(OSError):
        while content := source.recv(1400):
            time.sleep(len(content) / bytes_per_second)
            destination.sendall(content)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def run_slow_proxy(listener, upstream_port):
    while True:
        connection, _ = listener.accept()
        try:
            upstream = socket.create_connection(("127.0.0.1", upstream_port))
        except OSError:
            connection.close()
            continue
        for arguments in (connection, upstream, LINK_BYTES_PER_SECOND), (upstream, connection, math.inf):
            threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


def check_behavior():
    cluster = harness.start_cluster(3, *(["--insecure"] if os.environ.get("CASE_CONTROL") else []))
    cluster.stop_nodes(3)
    cluster.require_ready(1, 2)
    cluster.put_value("container", os.urandom(20_000).hex())
    listen_port = harness.reserve_port()
    threading.Thread(target=run_slow_proxy, args=(socket.create_server(("127.0.0.1", cluster.peer_ports[3])), listen_port), daemon=True).start()
    cluster.start_nodes(3, flags=[f"--peer-listen=127.0.0.1:{listen_port}"])
    started_at = time.monotonic()
    status = harness.wait_until(lambda: cluster.send_request(3, "GET", "/v1/kv/container", timeout=3)[0] == 200 and cluster.wait_until_ready(3, timeout=0), 60)
    return status, f"after {time.monotonic() - started_at:.1f} s, /readyz of node 3 is {cluster.send_request(3, 'GET', '/readyz')}"


harness.run_case(check_behavior, "node 3 is ready and returns the write within 60 s")
