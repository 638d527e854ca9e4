"""Input: a terminal with this release's client sends an addition to a node of release 0.2.0-dev, which makes no claim. The addition is
also pending in a disk image of the terminal. The node is upgraded. The image is then restored, and sends as a new principal.
Expected: the addition executes once, or the image stops with outbox_copied.
Actual: it executes twice, because the client takes the entry for claimed, and asks for no search among the principals.

The case needs LEDGERKV_TEST_VERSION_2_BINARY. With CASE_CONTROL=1 the node is upgraded before the first send."""
import os
import sys

from harness import create_directory, require_setup, run_case, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Add, Client, LedgerError, Outbox, Put, Transaction, load_credentials


def check_image():
    new_binary, earlier_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_VERSION_2_BINARY")
    require_setup(earlier_binary, "LEDGERKV_TEST_VERSION_2_BINARY", "it is unset")
    sys.argv[1] = earlier_binary
    cluster, directory = start_cluster(1), create_directory("outbox")
    previous, new = (load_credentials(cluster.add_principal(name, "read,write")) for name in ("previous", "new"))

    def upgrade_node():
        cluster.stop_nodes()
        sys.argv[1] = new_binary
        cluster.start_all_nodes()

    with Client(previous) as client, Outbox(client, directory) as outbox:
        outbox.append_transaction(Transaction([Put("filler", b"")]))
        outbox.flush_entries(lambda _: None)
        outbox.append_transaction(Transaction([Add("counter", 1)]))
    image = {path: path.read_bytes() for path in directory.iterdir()}
    if os.environ.get("CASE_CONTROL") == "1":
        upgrade_node()
    with Client(previous) as client, Outbox(client, directory) as outbox:
        outbox.flush_entries(lambda _: None)
    upgrade_node()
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
