"""Input: an addition is pending in an outbox of the Python client of release 0.2.0-dev, and in a disk image of it.
Each copy sends it to a current node, as a principal of its own.
Expected: the addition executes once, and the second copy stops with outbox_copied.
Actual: it executes twice, because that client asks for no claim.

The case needs commit 1ef112a in the checkout's history. With CASE_CONTROL=1 both copies send as one principal."""
import os
import subprocess
import sys

from harness import create_directory, require_setup, run_case, start_cluster

EARLIER_COMMIT = "1ef112a"


def check_copies(package_directory, later_entry_count=0):
    sys.path.insert(0, str(package_directory))
    from ledgerkv import Add, Client, LedgerError, Outbox, Put, Transaction, load_credentials

    cluster, directory = start_cluster(1), create_directory("outbox")
    first, second = (load_credentials(cluster.add_principal(name, "read,write")) for name in ("first", "second"))
    with Client(first) as client, Outbox(client, directory) as outbox:
        outbox.append_transaction(Transaction([Add("counter", 1)]))
    image, failure = {path: path.read_bytes() for path in directory.iterdir()}, None
    for credentials in (first, first if os.environ.get("CASE_CONTROL") == "1" else second):
        for path, content in image.items():
            path.write_bytes(content)
        with Client(credentials) as client, Outbox(client, directory) as outbox:
            try:
                outbox.flush_entries(lambda _: None)
            except LedgerError as error:
                failure = error.code
            for _ in range(later_entry_count):
                outbox.append_transaction(Transaction([Put("later", b"")]))
                outbox.flush_entries(lambda _: None)
        later_entry_count = 0
    value = cluster.get_value("counter")
    return value == "1" and failure in (None, "outbox_copied"), f"the counter is {value}, and the last error is {failure}"


def check_earlier_client(later_entry_count=0):
    directory = create_directory("client")
    archive = subprocess.run(["git", "archive", EARLIER_COMMIT, "python/ledgerkv"], capture_output=True)
    require_setup(archive.returncode == 0, f"commit {EARLIER_COMMIT}", archive.stderr)
    subprocess.run(["tar", "-x", "-C", directory], input=archive.stdout, check=True)
    return check_copies(directory / "python", later_entry_count)


if __name__ == "__main__":
    run_case(check_earlier_client, "the counter is 1")
