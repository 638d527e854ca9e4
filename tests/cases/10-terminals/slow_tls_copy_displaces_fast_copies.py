"""Input: a terminal with a downlink of 120 kB/s reads a value of 500 kB from five TLS nodes, with the default timeouts of both clients.
One copy takes 4.2 s. The link of the first node that has sent 250 kB slows to 7 kB/s, and the other four nodes stay fast.
Expected: the read succeeds, because a copy that is over twice as fast as the leading one is not dropped (docs/reference/client.md#failover-and-hedging).
Actual: both clients time out after 30 s. They count a TLS record of 16 KiB in the interval in which it ends, so the slow copy
seems fast every 2.3 s. Each copy from a fast node is then dropped, and the attempt timeout of the slow one restarts.

With CASE_CONTROL=1 the cluster has no TLS, so the same bytes are counted as they arrive."""
import concurrent.futures
import contextlib
import dataclasses
import os
import socket
import sys
import threading
import time

from harness import reserve_port, run_case, run_go_program, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Client, Credentials, LedgerError, load_credentials

DOWNLINK_BYTES_PER_SECOND, SLOW_BYTES_PER_SECOND = 120_000, 7_000
VALUE_BYTES, SLOWDOWN_OFFSET, SEGMENT_BYTES = 500_000, 250_000, 1400


class Downlink:
    """One proxy for each node. Their responses share DOWNLINK_BYTES_PER_SECOND."""

    def __init__(self, cluster):
        self.lock, self.idle_time, self.slow_port, self.endpoints = threading.Lock(), 0, None, []
        for node_port in cluster.client_ports.values():
            listener = socket.create_server(("127.0.0.1", reserve_port()))
            self.endpoints.append(f"{'https' if cluster.uses_tls else 'http'}://127.0.0.1:{listener.getsockname()[1]}")
            threading.Thread(target=self.accept_connections, args=(listener, node_port), daemon=True).start()

    def accept_connections(self, listener, node_port):
        while True:
            client, node = listener.accept()[0], socket.create_connection(("127.0.0.1", node_port))
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for arguments in ((client, node, None), (node, client, node_port)):
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source, target, node_port):
        offset = 0
        with contextlib.suppress(OSError):
            while content := source.recv(SEGMENT_BYTES):
                offset += len(content)
                if node_port:
                    time.sleep(self.reserve_delay(node_port, offset, len(content)))
                target.sendall(content)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def reserve_delay(self, node_port, offset, size_bytes):
        with self.lock:
            if offset > SLOWDOWN_OFFSET and self.slow_port is None:
                self.slow_port = node_port
            now = time.monotonic()
            self.idle_time = max(now - 0.005, self.idle_time) + size_bytes / DOWNLINK_BYTES_PER_SECOND
            return max(self.idle_time - now, size_bytes / SLOW_BYTES_PER_SECOND if node_port == self.slow_port else 0)


def read_with_python(credentials_directory, endpoints):
    credentials = load_credentials(credentials_directory) if credentials_directory else Credentials(endpoints)
    with Client(dataclasses.replace(credentials, endpoints=endpoints, members_file=None), discover_members=False) as client:
        start_time, outcome = time.monotonic(), "the value"
        try:
            client.get_item("manifest")
        except LedgerError as error:
            outcome = error.code
        return f"{outcome} after {time.monotonic() - start_time:.1f} s"


def check_reads():
    cluster = start_cluster(5, *(["--insecure"] if os.environ.get("CASE_CONTROL") == "1" else []))
    cluster.put_value("manifest", "v" * VALUE_BYTES)
    credentials_directory = cluster.config_directory / "admin" if cluster.uses_tls else ""
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        python_read = pool.submit(read_with_python, credentials_directory, Downlink(cluster).endpoints)
        go_outcome = run_go_program("read_large_value.go", credentials_directory, *Downlink(cluster).endpoints)
    outcomes = (go_outcome, python_read.result())
    return all(outcome.startswith("the value") for outcome in outcomes), "Go gets {}, and Python gets {}".format(*outcomes)


run_case(check_reads, "both reads succeed")
