"""An image of an outbox repeats an entry that the original executed under the tag of a discarded ledger.

Input: a client that knows no ledger ID appends an addition offline, and the disk is backed up. A backup is restored as ledger A, where the outbox begins a batch.
The same backup is restored again as ledger B, with --keep-client-ids, and the entry commits there. The terminal's disk is then restored.
Expected: the entry executes once (docs/reference/outbox.md#copies-and-backups).
Actual: the outcome has the tag of A, which the node does not search, and the counter is 2.
--control or CASE_CONTROL=1 restores B from a backup of A."""
import contextlib
import os
import sys

import harness

sys.path.insert(0, "python")
from ledgerkv import Add, Client, Credentials, LedgerError, Outbox, Transaction

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]


def fail_handler(_):
    raise InterruptedError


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

    first_backup = create_backup()
    with open_outbox() as outbox:
        outbox.append_transaction(Transaction([Add("yard/count", 1)]))
    image = {name: (directory / name).read_bytes() for name in ("outbox.log", "outbox.synced")}
    restore_backup(first_backup, "ledger-a")
    with open_outbox() as outbox, contextlib.suppress(InterruptedError):
        outbox.flush_entries(fail_handler)
    restore_backup(create_backup() if IS_CONTROL else first_backup, "ledger-b", "--keep-client-ids")
    with open_outbox() as outbox:
        outbox.flush_entries(results.append)
    harness.require_setup(cluster.get_value("yard/count") == "1", "the original commits the addition", results)
    for name, content in image.items():
        (directory / name).write_bytes(content)
    with open_outbox() as outbox, contextlib.suppress(LedgerError):
        outbox.flush_entries(results.append)
    count = cluster.get_value("yard/count")
    return count == "1", f"the counter is {count}, and the results are {[str(result.failure or result.transaction_id) for result in results]}"


harness.run_case(check_behavior, "the counter is 1")
