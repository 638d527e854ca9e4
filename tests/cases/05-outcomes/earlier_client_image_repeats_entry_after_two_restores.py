"""Input: the Python client of release 0.2.0-dev appends an addition to an outbox, and an image of the outbox is taken. The cluster is restored, and the
entry commits. That cluster is backed up completely, and restored too. The image is written back in place, and sends with the same client.
Expected: the counter stays 1.
Actual: the counter is 2. That client tries the tag of the append and the current tag, but the outcome has the tag of the ledger in between.

The case needs commit 1ef112a in the checkout's history. CASE_CONTROL=1 omits the second restore."""
import os
import subprocess
import sys

from harness import create_directory, require_setup, run_case, start_cluster

PROGRAM = """
import sys
from ledgerkv import Add, Client, Credentials, LedgerError, Outbox, Put, Transaction
endpoint, directory, action = sys.argv[1:]
with Client(Credentials([endpoint]), discover_members=False, timeout=10) as client, Outbox(client, directory) as outbox:
    if action == "append":
        outbox.append_transaction(Transaction([Put("first", b"")]))
        outbox.flush_entries(lambda _: None)
        outbox.append_transaction(Transaction([Add("counter", 1)]))
    else:
        try:
            outbox.flush_entries(lambda _: None)
        except LedgerError as error:
            if error.code != "outbox_copied":
                raise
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

    def restore_cluster(name):
        cluster.wait_until_signed()
        cluster.run_restore(cluster.create_backup(), "--insecure", output_name=name)
        cluster.switch_config_directory(name)
        cluster.start_all_nodes()

    run_program("append")
    image = {path: path.read_bytes() for path in directory.iterdir()}
    restore_cluster("first")
    run_program("flush")
    require_setup(cluster.get_value("counter") == "1", "the counter is 1 after the first restore", cluster.get_value("counter"))
    if os.environ.get("CASE_CONTROL") != "1":
        restore_cluster("second")
    for path, content in image.items():
        path.write_bytes(content)
    run_program("flush")
    value = cluster.get_value("counter")
    return value == "1", f"the counter is {value}"


run_case(check_outbox, "the counter is 1")
