"""An outbox entry executes twice if it was appended in a ledger that is no ancestor of one restored with --keep-client-ids. The outbox is never copied.

Input: a backup is restored as ledger A, and a terminal appends an addition without sending it. The same backup is restored again, as ledger B. The addition
commits there, and the program fails before its handler returns. A backup of B is restored with --keep-client-ids, and the outbox sends again.
Expected: the entry executes once, and the repeated result has the same transaction ID (docs/reference/outbox.md#after-a-crash).
Actual: the outbox first tries the tag of A. The node removes only the tags of ancestors, so it misses the outcome under the tag of B, and the counter is 2.
--control or CASE_CONTROL=1 restores B from a backup of A."""
import contextlib
import os
import shutil
import sys

import harness

sys.path.insert(0, "python")
from ledgerkv import Add, Client, Outbox, Transaction, load_credentials

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]


def check_behavior():
    cluster, directory, results = harness.start_cluster(1), harness.create_directory("outbox"), []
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

    first_backup = create_backup()
    restore_backup(first_backup, "ledger-a")
    with open_outbox() as outbox:
        outbox.append_transaction(Transaction([Add("yard/count", 1)]))
    restore_backup(create_backup() if IS_CONTROL else first_backup, "ledger-b")
    with open_outbox() as outbox, contextlib.suppress(InterruptedError):
        outbox.flush_entries(fail_after_result)
    restore_backup(create_backup(), "ledger-c", "--keep-client-ids")
    harness.require_setup(cluster.get_value("yard/count") == "1", "the last restore keeps the addition", results)
    with open_outbox() as outbox:
        outbox.flush_entries(results.append)
    count = cluster.get_value("yard/count")
    return count == "1", f"the counter is {count}, and the results are {[str(result.failure or result.transaction_id) for result in results]}"


harness.run_case(check_behavior, "the counter is 1")
