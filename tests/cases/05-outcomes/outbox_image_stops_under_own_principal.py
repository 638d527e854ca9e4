"""Input: an outbox is tested as the principal "staging", flushed, and put into a disk image. Two scanners start from that image, each with a principal of
its own. Scanner B appends an entry while offline. Scanner A then sends 1,100 entries, one at a time. B comes online.
Expected: B's entry, which was appended after the copy and never sent, "executes under an ID of its own" (docs/reference/outbox.md), as with commit 1ef112a.
Actual: B sends Ledger-Match-Principals: any, and its number has expired under A's principal. B stops with outbox_copied.

The case exchanges the files of one directory to obtain equal inode numbers. With CASE_CONTROL=1 scanner A sends 10 entries."""
import os
import sys

from harness import create_directory, run_case, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Client, LedgerError, Outbox, Put, Transaction, load_credentials


def check_outbox():
    cluster, directory, results, failure = start_cluster(1), create_directory("outbox"), [], None
    credentials = {name: load_credentials(cluster.add_principal(name, "read,write")) for name in ("staging", "scanner-a", "scanner-b")}

    def read_files():
        return {path: path.read_bytes() for path in directory.iterdir()}

    def write_files(files):
        for path, content in files.items():
            path.write_bytes(content)

    def send_scans(name, count):
        with Client(credentials[name]) as client, Outbox(client, directory) as outbox:
            for _ in range(count):
                outbox.append_transaction(Transaction([Put("container/A", b"yard")]))
                outbox.flush_entries(lambda _: None)

    send_scans("staging", 1)
    image = read_files()
    with Client(credentials["scanner-b"]) as client, Outbox(client, directory) as outbox:
        outbox.append_transaction(Transaction([Put("container/B", b"truck")]))
    scanner_b_files = read_files()
    write_files(image)
    send_scans("scanner-a", 10 if os.environ.get("CASE_CONTROL") == "1" else 1100)
    write_files(scanner_b_files)
    with Client(credentials["scanner-b"]) as client, Outbox(client, directory) as outbox:
        try:
            outbox.flush_entries(results.append)
        except LedgerError as error:
            failure = str(error)[:160]
    return cluster.get_value("container/B") == "truck", f"{len(results)} results; error: {failure}"


run_case(check_outbox, "the entry of scanner B executes")
