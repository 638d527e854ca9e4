"""An outbox entry executes twice after a restore with --keep-client-ids of a ledger that was itself restored. No outbox is copied.

Input: a scanner appends three entries that each add 1, while the cluster is down. The cluster is restored. The scanner sends the entries,
which commit, and crashes in its result handler. That cluster is backed up completely, and restored with --keep-client-ids. The scanner sends again.
Expected: the three results repeat with their transaction IDs, and the counter stays 3.
Actual: the outbox first sends each entry under the tag of the ledger at its append, and relies on ledger_restored to go on to the tag of its
batch. This ledger accepts any tag, so the entries execute again. The counter is 6.
CASE_CONTROL=1 omits --keep-client-ids."""
import contextlib
import os
import shutil
import sys

import harness

sys.path.insert(0, "python")
from ledgerkv import Add, Client, Outbox, Transaction, load_credentials


class HandlerCrash(Exception):
    pass


def restore_cluster(cluster, credentials, name, *flags):
    """Restores a complete backup, and gives the scanner the new cluster's CA and ledger ID."""
    cluster.run_restore(cluster.create_backup(), *flags, output_name=name)
    cluster.switch_config_directory(name)
    cluster.start_all_nodes()
    for file_name in ("ca.crt", "ledger_id"):
        shutil.copy(cluster.config_directory / "admin" / file_name, credentials / file_name)


def check_behavior():
    cluster, directory = harness.start_cluster(1), harness.create_directory("outbox")
    credentials = cluster.add_principal("scanner", "read,write:counter")
    with Client(load_credentials(credentials)) as client, Outbox(client, directory) as outbox:
        for _ in range(3):
            outbox.append_transaction(Transaction([Add("counter", 1)]))
    restore_cluster(cluster, credentials, "first")
    first_ids, second_ids = [], []

    def crash_in_handler(result):
        first_ids.append(str(result.transaction_id))
        raise HandlerCrash

    with Client(load_credentials(credentials)) as client, Outbox(client, directory) as outbox, contextlib.suppress(HandlerCrash):
        outbox.flush_entries(crash_in_handler)
    harness.require_setup(cluster.get_value("counter") == "3", "the counter is 3", cluster.get_value("counter"))
    restore_cluster(cluster, credentials, "second", *([] if os.environ.get("CASE_CONTROL") else ["--keep-client-ids"]))
    with Client(load_credentials(credentials)) as client, Outbox(client, directory) as outbox:
        outbox.flush_entries(lambda result: second_ids.append(str(result.transaction_id)))
    counter = cluster.get_value("counter")
    return counter == "3" and second_ids[:1] == first_ids, f"the counter is {counter}; entry 1 is reported as {first_ids[0]} and then as {second_ids[0]}"


harness.run_case(check_behavior, "each entry executes once, and a repeated result has the same transaction ID")
