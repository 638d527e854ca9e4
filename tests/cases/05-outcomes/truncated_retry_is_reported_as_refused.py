"""A node answers a request that was cut short in transit with the final outcome "refused", so the clients report a committed write as refused.

Input: a TCP relay in front of a TLS node, which reads no content. It drops the response to one write, which commits. During the client's retry
its upstream direction ends after half of the request, as a half-close, while the downstream direction still works. This happens once to
"ledgerkv put" and once to a Python outbox.
Expected: each write is reported as committed, or with an unknown outcome.
Actual: the node answers 400 invalid_request with the outcome refused, and both clients take that as final for the whole call. Both keys exist.
CASE_CONTROL=1 closes both directions at the same byte."""
import contextlib
import os
import socket
import sys
import threading

import harness

sys.path.insert(0, "python")
from ledgerkv import Client, Outbox, Put, Transaction, load_credentials

VALUE = "v" * 60_000
# Only a connection that carries VALUE sends more than this.
THRESHOLD_BYTES = 30_000


def start_relay(node_port):
    """Returns the port of a relay that drops the response of the first large request, and truncates the second."""
    port, faults = harness.reserve_port(), ["drop_response", "truncate_request"]
    listener = socket.create_server(("127.0.0.1", port))

    def relay_connection(downstream):
        upstream, drops_response = socket.create_connection(("127.0.0.1", node_port)), threading.Event()

        def relay_responses():
            with contextlib.suppress(OSError):
                while (content := upstream.recv(65536)) and not drops_response.is_set():
                    downstream.sendall(content)
                downstream.shutdown(socket.SHUT_RDWR)

        threading.Thread(target=relay_responses, daemon=True).start()
        sent_bytes, fault = 0, None
        with contextlib.suppress(OSError):
            while content := downstream.recv(4096):
                sent_bytes += len(content)
                if sent_bytes > THRESHOLD_BYTES and faults and not fault:
                    if (fault := faults.pop(0)) == "drop_response":
                        drops_response.set()
                    else:
                        if os.environ.get("CASE_CONTROL"):
                            downstream.shutdown(socket.SHUT_RDWR)
                        upstream.shutdown(socket.SHUT_WR)
                if fault != "truncate_request":
                    upstream.sendall(content)

    def accept_connections():
        while True:
            threading.Thread(target=relay_connection, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return port


def check_behavior():
    cluster, results = harness.start_cluster(1), []
    credentials = cluster.add_principal("scanner", "read,write:container/")

    def select_new_relay():
        (credentials / "endpoints").write_text(f"https://127.0.0.1:{start_relay(cluster.client_ports[1])}\n")

    select_new_relay()
    put = harness.run_command("put", "container/go", VALUE, "--credentials", credentials, check=False)
    select_new_relay()
    with Client(load_credentials(credentials)) as client, Outbox(client, harness.create_directory("outbox")) as outbox:
        outbox.append_transaction(Transaction([Put("container/python", VALUE.encode())]))
        outbox.flush_entries(results.append)
    harness.require_setup(cluster.get_value("container/go") == cluster.get_value("container/python") == VALUE, "both writes committed", "one did not")
    failure = results[0].failure
    return ("outcome=refused" not in put.stderr and failure is None,
            f"both writes committed; put has {harness.format_result(put)}; the outbox reports {failure or results[0].transaction_id}")


harness.run_case(check_behavior, "no committed write is reported as refused")
