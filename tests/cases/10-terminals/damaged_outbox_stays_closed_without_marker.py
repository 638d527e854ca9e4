"""Input: an outbox has sent 5 entries, and has 5 pending ones. One byte of its first entry, which is acknowledged, is damaged. Opening fails, and the operator
follows docs/reference/outbox.md#when-an-outbox-stops: "To accept the loss, delete outbox.synced".
Expected: the outbox opens.
Actual: it fails with the same error, since any later append proves that the record was synced. No documented step opens it or sends its 5 intact entries.

With CASE_CONTROL=1 the damaged byte is in the last record."""
import os
import sys

from harness import create_directory, invert_byte, run_case, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Client, Outbox, Put, Transaction, load_credentials


def get_open_error(client, directory):
    try:
        Outbox(client, directory).close()
    except OSError as error:
        return error


def check_outbox():
    cluster, directory = start_cluster(1), create_directory("outbox")
    with Client(load_credentials(cluster.config_directory / "admin")) as client:
        with Outbox(client, directory) as outbox:
            for index in range(10):
                outbox.append_transaction(Transaction([Put(f"container/{index}", b"yard")]))
                if index == 4:
                    outbox.flush_entries(lambda _: None)
        log_path = directory / "outbox.log"
        invert_byte(log_path, log_path.read_bytes().index(b"container/9" if os.environ.get("CASE_CONTROL") else b"container/0"))
        first_error = get_open_error(client, directory)
        (directory / "outbox.synced").unlink()
        second_error = get_open_error(client, directory)
    return second_error is None, f"before the deletion: {first_error}; after it: {second_error}"


run_case(check_outbox, "the outbox opens after outbox.synced is deleted")
