"""An outbox that was never copied stops with outbox_copied if its client is upgraded while a batch from before a restore is open.

Input: the Python client of release 0.2.0-dev sends three entries, and its handler fails. The cluster is restored from an earlier backup.
That client sends the batch again, and its handler fails again. The current client then continues the outbox.
Expected: a repeated result has the same outcome, here ledger_restored (docs/outbox.md#after-a-crash).
Actual: the node made ordinary claims for the earlier client. Those for Ledger-Batch-Tag conflict with them, so each entry stops with outbox_copied.

The case needs commit 1ef112a in the checkout's history. --control or CASE_CONTROL=1 upgrades the client before the restore."""
import os
import shutil
import subprocess
import sys

import harness

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]
EARLIER_COMMIT = "1ef112a"
TERMINAL_PROGRAM = """
import sys
from ledgerkv import *
def handle_result(result):
    print(result.failure.code if result.failure else "committed")
    if sys.argv[4] == "fail":
        sys.exit()
with Client(load_credentials(sys.argv[1])) as client, Outbox(client, sys.argv[2]) as outbox:
    for _ in range(int(sys.argv[3])):
        outbox.append_transaction(Transaction([Add("yard/count", 1)]))
    try:
        outbox.flush_entries(handle_result)
    except LedgerError as error:
        print(error.code)
"""


def check_behavior():
    cluster, directory, earlier_directory = harness.start_cluster(1), harness.create_directory("outbox"), harness.create_directory("client")
    archive = subprocess.run(["git", "archive", EARLIER_COMMIT, "python/ledgerkv"], capture_output=True)
    harness.require_setup(archive.returncode == 0, f"commit {EARLIER_COMMIT}", archive.stderr)
    subprocess.run(["tar", "-x", "-C", earlier_directory], input=archive.stdout, check=True)
    credentials = cluster.add_principal("scanner", "read,write:yard/")

    def run_terminal(package_directory, append_count, handler_mode):
        return subprocess.run([sys.executable, "-B", "-c", TERMINAL_PROGRAM, credentials, directory, str(append_count), handler_mode],
                              env={"PYTHONPATH": str(package_directory)}, stdout=subprocess.PIPE, text=True, check=True).stdout.split()

    cluster.wait_until_signed()
    backup_directory = cluster.create_backup()
    run_terminal(earlier_directory / "python", 3, "fail")
    cluster.run_restore(backup_directory)
    cluster.start_restored_cluster()
    for name in ("ca.crt", "ledger_id"):
        shutil.copyfile(cluster.config_directory / "admin" / name, credentials / name)
    outcomes = run_terminal("python" if IS_CONTROL else earlier_directory / "python", 0, "fail")
    harness.require_setup(outcomes == ["ledger_restored"], "the result ledger_restored", outcomes)
    outcomes = run_terminal("python", 0, "succeed")
    return outcomes == ["ledger_restored"] * 3, f"the outcomes are {outcomes}"


harness.run_case(check_behavior, "three results ledger_restored")
