"""Input: the Python client of 1ef112a appends 64 additions to an outbox, and the terminal's disk is imaged. During a rolling upgrade the terminal,
now with the current client, sends its first batch to an upgraded node and its second to a node of 1ef112a. After the upgrade the image starts as another
principal, and abandons each entry that stops with outbox_copied.
Expected: the counter is 64. An earlier release appended and sent the second batch before the second principal sent anything (docs/outbox.md#copies-and-backups).
Actual: the counter is 96. The upgraded node kept the empty result of its search for the first principal, and uses it for the second one.

With CASE_CONTROL=1 that node restarts before the image sends. The case needs LEDGERKV_TEST_VERSION_2_BINARY, git and commit 1ef112a."""
import dataclasses
import os
import shutil
import subprocess
import sys

from harness import Cluster, create_directory, require_setup, run_case

sys.path.insert(0, "python")
from ledgerkv import Client, LedgerError, Outbox, load_credentials

ENTRY_COUNT, BATCH_ENTRY_COUNT = 64, 32
APPEND_PROGRAM = """
import sys
sys.path.insert(0, sys.argv[1])
from ledgerkv import Add, Client, Credentials, Outbox, Transaction
with Client(Credentials(["http://127.0.0.1:1"]), discover_members=False) as client, Outbox(client, sys.argv[2]) as outbox:
    for _ in range(int(sys.argv[3])):
        outbox.append_transaction(Transaction([Add("count", 1)]))
"""


class HandlerInterrupt(Exception):
    """Ends a flush after its first batch."""


def interrupt_after_first_batch(result):
    if result.sequence == BATCH_ENTRY_COUNT:
        raise HandlerInterrupt


def append_with_previous_client(directory):
    source = create_directory("previous")
    subprocess.run(["tar", "-x", "-C", source], input=subprocess.check_output(["git", "archive", "1ef112a", "python"]), check=True)
    subprocess.run([sys.executable, "-B", "-c", APPEND_PROGRAM, source / "python", directory, str(ENTRY_COUNT)], check=True)


def create_client(cluster, credentials, node_id):
    endpoints = [f"https://127.0.0.1:{cluster.client_ports[node_id]}"]
    return Client(dataclasses.replace(load_credentials(credentials), endpoints=endpoints), discover_members=False)


def restart_nodes(cluster, *node_ids):
    for node_id in node_ids:
        cluster.stop_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_ready(*cluster.node_ids)


def check_image():
    current_binary, previous_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_VERSION_2_BINARY")
    require_setup(previous_binary, "the path of build 1ef112a in LEDGERKV_TEST_VERSION_2_BINARY", previous_binary)
    sys.argv[1] = previous_binary
    cluster = Cluster(3)
    cluster.start_all_nodes()
    first, second = (cluster.add_principal(name, "read,write:count") for name in ("gate-1", "gate-2"))
    sys.argv[1] = current_binary
    directory, image = create_directory("outbox"), create_directory("image")
    append_with_previous_client(directory)
    shutil.copytree(directory, image, dirs_exist_ok=True)

    restart_nodes(cluster, 1)
    with create_client(cluster, first, 1) as client, Outbox(client, directory) as outbox:
        try:
            outbox.flush_entries(interrupt_after_first_batch)
        except HandlerInterrupt:
            pass
    with create_client(cluster, first, 2) as client, Outbox(client, directory) as outbox:
        outbox.flush_entries(lambda _: None)
    require_setup(cluster.get_value("count") == str(ENTRY_COUNT), f"the counter is {ENTRY_COUNT} before the image starts", cluster.get_value("count"))
    restart_nodes(cluster, 2, 3, *([1] if os.environ.get("CASE_CONTROL") else []))

    # A disk image keeps the inode number of the directory.
    for path in directory.iterdir():
        path.unlink()
    shutil.copytree(image, directory, dirs_exist_ok=True)
    abandoned_count = 0
    with create_client(cluster, second, 1) as client, Outbox(client, directory) as outbox:
        while outbox.get_status().pending_count:
            try:
                outbox.flush_entries(lambda _: None)
            except LedgerError as error:
                require_setup(error.code == "outbox_copied", "the code outbox_copied", error)
                outbox.abandon_entry(ENTRY_COUNT - outbox.get_status().pending_count + 1, lambda _: None)
                abandoned_count += 1
    count = cluster.get_value("count")
    return count == str(ENTRY_COUNT), f"the counter is {count}, and {abandoned_count} entries stopped with outbox_copied"


run_case(check_image, f"each of {ENTRY_COUNT} additions executes once")
