"""After a restore by release 0.1.0, an outbox executes its backlog out of order, and drops valid handoffs as refused.

Input: a scanner uses an outbox against a cluster of release 0.1.0, and sends one handoff. Offline, it appends ship to yard, yard to gate and gate to
truck, each on condition of the previous holder. Release 0.1.0 restores a complete backup, and the binary under test serves it. The scanner flushes.
Expected: the three handoffs commit in order, and the truck holds the container.
Actual: that restore retires only the client IDs that it knows. Entry 1 has one, and gets ledger_restored, while entries 2 and 3 of the same stream
execute and are refused. Entry 1 then executes under the new tag. The yard holds the container.
CASE_CONTROL=1 lets the binary under test do the restore."""
import os
import shutil
import sys

import harness

sys.path.insert(0, "python")
from ledgerkv import Client, Outbox, Put, RequireValue, Transaction, load_credentials

KEY = "container/MSCU1234566"


def check_behavior():
    new_binary, old_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_OLD_BINARY")
    harness.require_setup(old_binary, "LEDGERKV_TEST_OLD_BINARY names release 0.1.0", "it is not set")
    sys.argv[1] = old_binary
    cluster, directory, results = harness.start_cluster(1), harness.create_directory("outbox"), []
    credentials = cluster.add_principal("scanner", "read,write:container/")
    with Client(load_credentials(credentials)) as client, Outbox(client, directory) as outbox:
        outbox.append_transaction(Transaction([Put(KEY, b"ship")]))
        outbox.flush_entries(lambda result: None)
        for giver, receiver in (("ship", "yard"), ("yard", "gate"), ("gate", "truck")):
            outbox.append_transaction(Transaction([Put(KEY, receiver.encode())], [RequireValue(KEY, giver.encode())]), f"{giver} to {receiver}")
    backup_directory = cluster.create_backup()
    sys.argv[1] = new_binary if os.environ.get("CASE_CONTROL") else old_binary
    cluster.run_restore(backup_directory)
    sys.argv[1] = new_binary
    cluster.start_restored_cluster()
    shutil.copy(cluster.config_directory / "admin/ca.crt", credentials)
    (credentials / "ledger_id").write_text(cluster.get_ledger_id())
    with Client(load_credentials(credentials)) as client, Outbox(client, directory) as outbox:
        outbox.flush_entries(results.append)
    holder = cluster.get_value(KEY)
    outcomes = "; ".join(f"{result.reference}: {result.failure.code if result.failure else 'committed'}" for result in results)
    return holder == "truck", f"the holder is {holder}; {outcomes}"


harness.run_case(check_behavior, "the backlog executes in order, and the holder is truck")
