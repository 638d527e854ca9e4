"""An image of an outbox executes an entry for which the original has reported ledger_restored, so the handoff that the program appended again counts twice.

Input: an addition is pending when the terminal's disk is backed up. The outbox sends it, and the program fails before its handler returns. The cluster is restored
from an earlier backup. The outbox reports ledger_restored, and the program appends the addition again, as docs/reference/outbox.md#results advises. The disk is then restored.
Expected: every copy gets the same outcome, or stops with outbox_copied (docs/reference/outbox.md#copies-and-backups).
Actual: the image has no batch record, so it sends the entry under the new tag, and the counter is 2.
--control or CASE_CONTROL=1 takes the image after the entry was sent."""
import contextlib
import os
import shutil
import sys

import harness

sys.path.insert(0, "python")
from ledgerkv import Add, Client, LedgerError, Outbox, Transaction, load_credentials

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]
ADDITION = Transaction([Add("yard/count", 1)])


def fail_handler(_):
    raise InterruptedError


def check_behavior():
    cluster, directory, results = harness.start_cluster(1), harness.create_directory("outbox"), []
    credentials = cluster.add_principal("scanner", "read,write:yard/")
    cluster.wait_until_signed()
    backup_directory = cluster.create_backup()

    @contextlib.contextmanager
    def open_outbox():
        with Client(load_credentials(credentials)) as client, Outbox(client, directory) as outbox:
            yield outbox

    def read_image():
        return {name: (directory / name).read_bytes() for name in ("outbox.log", "outbox.synced")}

    with open_outbox() as outbox:
        outbox.append_transaction(ADDITION)
    image = read_image()
    with open_outbox() as outbox, contextlib.suppress(InterruptedError):
        outbox.flush_entries(fail_handler)
    if IS_CONTROL:
        image = read_image()
    cluster.run_restore(backup_directory)
    cluster.start_restored_cluster()
    for name in ("ca.crt", "ledger_id"):
        shutil.copyfile(cluster.config_directory / "admin" / name, credentials / name)
    with open_outbox() as outbox:
        outbox.flush_entries(results.append)
        harness.require_setup(results[0].failure and results[0].failure.code == "ledger_restored", "the result ledger_restored", results)
        outbox.append_transaction(ADDITION)
        outbox.flush_entries(results.append)
    for name, content in image.items():
        (directory / name).write_bytes(content)
    with open_outbox() as outbox, contextlib.suppress(LedgerError):
        outbox.flush_entries(results.append)
    outcomes = [result.failure.code if result.failure else "committed" for result in results if result.request_number == results[0].request_number]
    count = cluster.get_value("yard/count")
    return count == "1", f"the counter is {count}, and the outcomes of the first entry are {outcomes}"


harness.run_case(check_behavior, "the counter is 1")
