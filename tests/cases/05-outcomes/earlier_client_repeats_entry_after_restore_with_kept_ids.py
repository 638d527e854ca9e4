"""Input: the Python client of release 0.2.0-dev appends an addition to an outbox that is never copied. The cluster is restored. The entry commits,
and the program exits in its result handler. That cluster is backed up completely, and restored with --keep-client-ids. The outbox sends again.
Expected: the result repeats, and the counter stays 1.
Actual: the counter is 2. That client first tries the tag of the append, which this ledger accepts, and sends no Ledger-Match-Tags.

The case needs commit 1ef112a in the checkout's history. CASE_CONTROL=1 omits --keep-client-ids."""
import os
import subprocess
import sys

from harness import create_directory, require_setup, run_case, start_cluster

PROGRAM = """
import sys
from ledgerkv import Add, Client, Credentials, Outbox, Put, Transaction
endpoint, directory, action = sys.argv[1:]
with Client(Credentials([endpoint]), discover_members=False, timeout=10) as client, Outbox(client, directory) as outbox:
    if action == "append":
        outbox.append_transaction(Transaction([Put("first", b"")]))
        outbox.flush_entries(lambda _: None)
        outbox.append_transaction(Transaction([Add("counter", 1)]))
    else:
        outbox.flush_entries(lambda _: sys.exit(0) if action == "crash" else None)
"""


def check_outbox():
    cluster, directory, source_directory = start_cluster(1, "--insecure"), create_directory("outbox"), create_directory("source")
    archive = subprocess.run(["git", "archive", "1ef112a", "python"], capture_output=True)
    require_setup(archive.returncode == 0, "commit 1ef112a in the history", archive.stderr)
    subprocess.run(["tar", "-x", "-C", source_directory], input=archive.stdout, check=True)

    def run_program(action):
        result = subprocess.run([sys.executable, "-c", PROGRAM, cluster.get_endpoint_flags(1)[1], directory, action],
                                env={"PYTHONPATH": str(source_directory / "python")}, capture_output=True, text=True)
        require_setup(result.returncode == 0, f"exit status 0 for the action {action}", result.stderr[-400:])

    def restore_cluster(name, *flags):
        cluster.wait_until_signed()
        cluster.run_restore(cluster.create_backup(), "--insecure", *flags, output_name=name)
        cluster.switch_config_directory(name)
        cluster.start_all_nodes()

    run_program("append")
    restore_cluster("first")
    run_program("crash")
    require_setup(cluster.get_value("counter") == "1", "the counter is 1 before the second restore", cluster.get_value("counter"))
    restore_cluster("second", *([] if os.environ.get("CASE_CONTROL") == "1" else ["--keep-client-ids"]))
    run_program("flush")
    value = cluster.get_value("counter")
    return value == "1", f"the counter is {value}"


run_case(check_outbox, "the counter is 1")
