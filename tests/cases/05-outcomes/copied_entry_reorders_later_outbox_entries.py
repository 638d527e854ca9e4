"""After outbox_copied on a slow link, an outbox's own entries execute out of order.

Input: an entry is pending in an outbox and in its disk image, and the original sends it. The image appends 20 writes of one key, of 5 kB each.
It sends them as another principal over a link of 4 Mbit/s, stops with outbox_copied, abandons the copied entry and sends again.
Expected: the 20 entries execute in order, so the key has the last value (docs/reference/outbox.md#the-outbox).
Actual: the node divides the batch into groups as it arrives, and request_conflict stops only the first group.
The later groups execute at once, and the rest of the first group overwrites them after the abandonment.

With CASE_CONTROL=1 both copies send as one principal."""
import contextlib
import dataclasses
import os
import socket
import sys
import threading
import time

from harness import create_directory, parse_version, require_setup, reserve_port, run_case, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Client, LedgerError, Outbox, Put, Transaction, load_credentials

ENTRY_COUNT, VALUE_BYTES, UPLINK_BYTES_PER_SECOND = 20, 5000, 500_000


def copy_bytes(source, destination):
    with contextlib.suppress(OSError):
        while content := source.recv(1400):
            time.sleep(len(content) / UPLINK_BYTES_PER_SECOND)
            destination.sendall(content)
        destination.shutdown(socket.SHUT_WR)


def start_slow_proxy(upstream_port):
    listener = socket.create_server(("127.0.0.1", reserve_port()))

    def accept_connections():
        while True:
            sockets = listener.accept()[0], socket.create_connection(("127.0.0.1", upstream_port))
            for pair in sockets, sockets[::-1]:
                threading.Thread(target=copy_bytes, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"https://127.0.0.1:{listener.getsockname()[1]}"


def check_order():
    cluster, directory, results = start_cluster(1), create_directory("outbox"), []
    first, second = (load_credentials(cluster.add_principal(name, "read,write")) for name in ("first", "second"))
    with Client(first) as client, Outbox(client, directory) as outbox:
        outbox.append_transaction(Transaction([Put("installed", b"1")]))
    image = {path: path.read_bytes() for path in directory.iterdir()}
    with Client(first) as client, Outbox(client, directory) as outbox:
        outbox.flush_entries(lambda _: None)
    for path, content in image.items():
        path.write_bytes(content)
    credentials = dataclasses.replace(first if os.environ.get("CASE_CONTROL") == "1" else second,
                                      endpoints=[start_slow_proxy(cluster.client_ports[1])], members_file=None)
    with Client(credentials, discover_members=False) as client, Outbox(client, directory) as outbox:
        for number in range(1, ENTRY_COUNT + 1):
            outbox.append_transaction(Transaction([Put("position", str(number).ljust(VALUE_BYTES).encode())]), reference=str(number))
        try:
            outbox.flush_entries(results.append)
        except LedgerError as error:
            require_setup(error.code == "outbox_copied", "outbox_copied", error)
            outbox.abandon_entry(1, lambda _: None)
            outbox.flush_entries(results.append)
    versions = {int(result.reference): parse_version(str(result.transaction_id)) for result in results if result.reference}
    order, value = sorted(versions, key=versions.get), int(cluster.get_value("position"))
    return order == list(range(1, ENTRY_COUNT + 1)) and value == ENTRY_COUNT, f"the order is {order}, and the value is {value}"


run_case(check_order, f"the entries execute in order, and the value is {ENTRY_COUNT}")
