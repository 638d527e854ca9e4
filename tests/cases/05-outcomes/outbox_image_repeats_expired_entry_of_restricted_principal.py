"""Input: an outbox with one pending addition is put into a disk image. The original sends that entry and 1,024 more without a restart.
Its principal is then restricted to other keys. The image is restored, and sends as a new principal.
Expected: the addition executes once, or the image stops with outbox_copied.
Actual: it executes twice, because its claim has expired, and the search skips a principal that writes only other keys.

With CASE_CONTROL=1 the principal keeps its rights."""
import os
import sys

from harness import create_directory, run_case, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Add, Client, LedgerError, Outbox, Put, Transaction, load_credentials


def check_image():
    cluster, directory, filler = start_cluster(1), create_directory("outbox"), Transaction([Put("filler", b"")])
    previous, new = (load_credentials(cluster.add_principal(name, "read,write")) for name in ("previous", "new"))
    with Client(previous) as client, Outbox(client, directory) as outbox:
        outbox.append_transaction(filler)
        outbox.flush_entries(lambda _: None)
        outbox.append_transaction(Transaction([Add("counter", 1)]))
        image = {path: path.read_bytes() for path in directory.iterdir()}
        outbox.flush_entries(lambda _: None)
        for _ in range(1024):
            outbox.append_transaction(filler)
            outbox.flush_entries(lambda _: None)
    if os.environ.get("CASE_CONTROL") != "1":
        cluster.run_client("principal", "update", "previous", "--grant", "write:elsewhere/")
    for path, content in image.items():
        path.write_bytes(content)
    failure = None
    with Client(new) as client, Outbox(client, directory) as outbox:
        try:
            outbox.flush_entries(lambda _: None)
        except LedgerError as error:
            failure = error.code
    value = cluster.get_value("counter")
    return value == "1", f"the counter is {value}, and the image's sender has the error {failure}"


run_case(check_image, "the counter is 1")
