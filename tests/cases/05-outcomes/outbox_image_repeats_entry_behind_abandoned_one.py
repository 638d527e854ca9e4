"""Input: an outbox with two pending entries, a write and an addition, is put into a disk image. The original gets permission_denied for the write,
abandons it as docs/reference/outbox.md advises, and sends the addition. The image is restored, and sends as a new principal.
Expected: "another principal has sent it: It does not execute, and the outbox stops with outbox_copied" (docs/reference/outbox.md#copies-and-backups).
Actual: the addition executes twice. The node searches the other principals only for the first new request of a batch.

With CASE_CONTROL=1 the original may write both keys, and abandons nothing."""
import os
import sys

from harness import create_directory, require_setup, run_case, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Add, Client, LedgerError, Outbox, Put, Transaction, load_credentials


def check_image():
    cluster, directory = start_cluster(1), create_directory("outbox")
    grant = "read,write" if os.environ.get("CASE_CONTROL") == "1" else "read,write:count/"
    previous, new = load_credentials(cluster.add_principal("previous", grant)), load_credentials(cluster.add_principal("new", "read,write"))
    with Client(previous) as client, Outbox(client, directory) as outbox:
        outbox.append_transaction(Transaction([Put("hold/1", b"customs")]))
        outbox.append_transaction(Transaction([Add("count/gate", 1)]))
    image = {path: path.read_bytes() for path in directory.iterdir()}
    with Client(previous) as client, Outbox(client, directory) as outbox:
        try:
            outbox.flush_entries(lambda _: None)
        except LedgerError as error:
            require_setup(error.code == "permission_denied", "permission_denied", error)
            outbox.abandon_entry(1, lambda _: None)
            outbox.flush_entries(lambda _: None)
    require_setup(cluster.get_value("count/gate") == "1", "the original sends the addition", cluster.get_value("count/gate"))
    for path, content in image.items():
        path.write_bytes(content)
    failure = None
    with Client(new) as client, Outbox(client, directory) as outbox:
        try:
            outbox.flush_entries(lambda _: None)
        except LedgerError as error:
            failure = error.code
    value = cluster.get_value("count/gate")
    return value == "1", f"the counter is {value}, and the image's sender has the error {failure}"


run_case(check_image, "the counter is 1")
