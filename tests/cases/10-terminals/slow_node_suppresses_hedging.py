"""Input: the link of one of three nodes carries 100 kB/s towards the client, and the other two are fast.
The Go client (ledgerkv get) and the Python client each read a value of 500 kB twelve times, with a timeout of 4 s.
The slow node is the nearest by 40 ms, so its first bytes arrive before those of a hedge.
Expected: every read succeeds, because a hedge gets the value from a fast node (docs/reference/client.md#failover-and-hedging).
Actual: the slow node's attempt is the only receiver, so no hedge starts or each is dropped, and the read times out.

With CASE_CONTROL=1 the link of that node stops completely, and the hedge succeeds."""
import concurrent.futures
import contextlib
import os
import socket
import sys
import threading
import time

from harness import reserve_port, run_case, run_command, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Client, Credentials, LedgerError

READ_COUNT, TIMEOUT_SECONDS = 12, 4


def start_link(node_port, request_delay, block_delay):
    """Returns the port of a proxy that delays each request, and pauses after each 10 kB of a response."""
    listener = socket.create_server(("127.0.0.1", reserve_port()))

    def copy_bytes(source, target, delay_before, delay_after):
        with contextlib.suppress(OSError):
            while content := source.recv(10_000):
                time.sleep(delay_before)
                target.sendall(content)
                time.sleep(delay_after * len(content) / 10_000)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        while True:
            client, node = listener.accept()[0], socket.create_connection(("127.0.0.1", node_port))
            for arguments in ((client, node, request_delay, 0), (node, client, 0, block_delay)):
                threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[1]


def check_reads():
    cluster = start_cluster(3, "--insecure")
    cluster.put_value("manifest", "v" * 500_000)
    slow_request_delay = 60 if os.environ.get("CASE_CONTROL") == "1" else 0
    ports = [start_link(cluster.client_ports[1], slow_request_delay, 0.1), *(start_link(cluster.client_ports[node_id], 0.04, 0) for node_id in (2, 3))]
    endpoints = [f"http://127.0.0.1:{port}" for port in ports]

    def read_with_go(_):
        return run_command("get", "manifest", "--endpoints", ",".join(endpoints), f"--timeout={TIMEOUT_SECONDS}s", check=False).returncode == 0

    def read_with_python(_):
        with Client(Credentials(endpoints), timeout=TIMEOUT_SECONDS) as client, contextlib.suppress(LedgerError):
            return client.get_item("manifest") is not None
        return False

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        go_count, python_count = (list(pool.map(read, range(READ_COUNT))).count(False) for read in (read_with_go, read_with_python))
    return go_count + python_count == 0, f"of {READ_COUNT} reads, {go_count} fail in Go and {python_count} in Python"


run_case(check_reads, "every read succeeds")
