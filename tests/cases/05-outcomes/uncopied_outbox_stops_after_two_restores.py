"""An outbox that was never copied stops with outbox_copied after two restores, if the second lacks the record of its unacknowledged addition.

Input: an addition commits, and the program fails before its handler returns. The cluster is restored, takes further writes, and is restored with --skip-history.
Expected: the outbox repeats the result, perhaps without sums (docs/reference/outbox.md#after-a-crash).
Actual: the node answers request_expired, which the outbox reports as outbox_copied. Later entries wait until an operator abandons the committed one.
--control or CASE_CONTROL=1 keeps the history."""
import contextlib
import os
import shutil
import sys

import harness

sys.path.insert(0, "python")
from ledgerkv import Add, Client, LedgerError, Outbox, Transaction, load_credentials

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]


def check_behavior():
    cluster, directory, results = harness.start_cluster(1, "--chunk-size=65536", "--snapshot-interval=100"), harness.create_directory("outbox"), []
    credentials = cluster.add_principal("scanner", "read,write:yard/")

    def create_backup():
        cluster.wait_until_signed()
        return cluster.create_backup(), *cluster.get_trust_flags()

    def restore_backup(source, name, *flags):
        harness.run_command("restore", *source, "--output-dir", cluster.directory / name, *cluster.member_flags, *flags)
        cluster.switch_config_directory(name)
        cluster.start_all_nodes()
        for file_name in ("ca.crt", "ledger_id"):
            shutil.copyfile(cluster.config_directory / "admin" / file_name, credentials / file_name)

    @contextlib.contextmanager
    def open_outbox():
        with Client(load_credentials(credentials)) as client, Outbox(client, directory) as outbox:
            yield outbox

    def fail_after_result(result):
        results.append(result)
        raise InterruptedError

    with open_outbox() as outbox, contextlib.suppress(InterruptedError):
        outbox.append_transaction(Transaction([Add("yard/count", 1)]))
        outbox.flush_entries(fail_after_result)
    restore_backup(create_backup(), "ledger-a")
    cluster.import_rows("padding", 300, 1000)
    restore_backup(create_backup(), "ledger-b", *([] if IS_CONTROL else ["--skip-history"]))
    harness.require_setup(cluster.get_value("yard/count") == "1", "the last restore keeps the addition", results)
    try:
        with open_outbox() as outbox:
            outbox.flush_entries(results.append)
    except LedgerError as error:
        return False, f"the outbox stops with {error}"
    return results[0].transaction_id == results[1].transaction_id, f"the results are {[str(result.failure or result.transaction_id) for result in results]}"


harness.run_case(check_behavior, "the outbox repeats the committed result")
