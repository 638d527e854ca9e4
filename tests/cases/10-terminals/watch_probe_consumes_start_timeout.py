"""Input: three TLS nodes behind links with round trips of 600 ms, on which a new connection gets its first response after 1.2 s.
The Go client (ledgerkv watch) and the Python client start a watch with a timeout of 2 s.
Expected: both watches start, as a get with that timeout succeeds.
Actual: the /healthz probe takes half of the timeout, the watch then opens a connection of its own, and it times out.

With CASE_CONTROL=1 the clients have one endpoint, so they send no probe."""
import contextlib
import os
import queue
import shutil
import socket
import sys
import threading
import time

from harness import create_directory, format_result, reserve_port, run_case, run_command, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Client, LedgerError, load_credentials

ONE_WAY_DELAY_SECONDS = 0.3


def start_link(node_port):
    """Returns the port of a proxy that delays both directions."""
    listener = socket.create_server(("127.0.0.1", reserve_port()))

    def receive_blocks(source, blocks):
        with contextlib.suppress(OSError):
            while content := source.recv(65536):
                blocks.put((time.monotonic() + ONE_WAY_DELAY_SECONDS, content))
        blocks.put(None)

    def send_blocks(target, blocks):
        with contextlib.suppress(OSError):
            for due_time, content in iter(blocks.get, None):
                time.sleep(max(due_time - time.monotonic(), 0))
                target.sendall(content)
            target.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        while True:
            client, node = listener.accept()[0], socket.create_connection(("127.0.0.1", node_port))
            for source, target in ((client, node), (node, client)):
                blocks = queue.Queue()
                threading.Thread(target=receive_blocks, args=(source, blocks), daemon=True).start()
                threading.Thread(target=send_blocks, args=(target, blocks), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[1]


def check_watches():
    cluster, credentials = start_cluster(3), create_directory("credentials") / "admin"
    start_id = cluster.put_value("start", "1")
    cluster.put_value("gate/1", "opened")
    shutil.copytree(cluster.config_directory / "admin", credentials)
    node_ids = [1] if os.environ.get("CASE_CONTROL") == "1" else cluster.node_ids
    (credentials / "endpoints").write_text("".join(f"https://127.0.0.1:{start_link(cluster.client_ports[node_id])}\n" for node_id in node_ids))
    flags = ["--credentials", credentials, "--timeout=2s"]
    run_command("get", "gate/1", *flags)
    result = run_command("watch", "gate/", "--after", start_id, *flags, check=False, kill_after=5)
    failures = [] if "gate/1" in result.stdout else [f"Go: {format_result(result)}"]
    with Client(load_credentials(cluster.config_directory / "admin")) as client:
        position = client.get_item("start").transaction_id
    with Client(load_credentials(credentials), timeout=2) as client:
        try:
            next(client.watch_prefix("gate/", after=position))
        except LedgerError as error:
            failures.append(f"Python: {error.code}")
    return not failures, "; ".join(failures) or "both watches start"


run_case(check_watches, "both watches start")
