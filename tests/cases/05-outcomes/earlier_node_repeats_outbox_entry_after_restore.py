"""A node of 0.2.0-dev in a restored cluster repeats an outbox entry that the restore kept, for an image of the outbox under the same principal.

Input: a client that knows no ledger ID appends an addition offline, and the disk is backed up. The entry commits, and the cluster is backed up and restored.
The restored node runs release 0.2.0-dev. The terminal's disk is restored.
Expected: the entry executes only if the restored ledger lacks it (docs/outbox.md#copies-and-backups).
Actual: that release ignores Ledger-Match-Tags, and the counter is 2.

The case needs LEDGERKV_TEST_VERSION_2_BINARY. --control or CASE_CONTROL=1 keeps the current binary."""
import contextlib
import os
import sys

import harness

sys.path.insert(0, "python")
from ledgerkv import Add, Client, Credentials, LedgerError, Outbox, Transaction

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]


def check_behavior():
    cluster, directory, results = harness.start_cluster(1, "--insecure"), harness.create_directory("outbox"), []

    def create_backup():
        cluster.wait_until_signed()
        return cluster.create_backup(), *cluster.get_trust_flags()

    def restore_backup(source, name, *flags):
        harness.run_command("restore", *source, "--output-dir", cluster.directory / name, "--insecure", *cluster.member_flags, *flags)
        cluster.switch_config_directory(name)
        cluster.start_all_nodes()

    @contextlib.contextmanager
    def open_outbox():
        with Client(Credentials([f"http://127.0.0.1:{cluster.client_ports[1]}"])) as client, Outbox(client, directory) as outbox:
            yield outbox

    with open_outbox() as outbox:
        outbox.append_transaction(Transaction([Add("yard/count", 1)]))
    image = {name: (directory / name).read_bytes() for name in ("outbox.log", "outbox.synced")}
    with open_outbox() as outbox:
        outbox.flush_entries(results.append)
    restore_backup(create_backup(), "restored")
    if not IS_CONTROL:
        cluster.stop_nodes()
        sys.argv[1] = os.environ["LEDGERKV_TEST_VERSION_2_BINARY"]
        cluster.start_all_nodes()
    harness.require_setup(cluster.get_value("yard/count") == "1", "the original commits the addition", results)
    for name, content in image.items():
        (directory / name).write_bytes(content)
    with open_outbox() as outbox, contextlib.suppress(LedgerError):
        outbox.flush_entries(results.append)
    count = cluster.get_value("yard/count")
    return count == "1", f"the counter is {count}, and the results are {[str(result.failure or result.transaction_id) for result in results]}"


harness.run_case(check_behavior, "the counter is 1")
