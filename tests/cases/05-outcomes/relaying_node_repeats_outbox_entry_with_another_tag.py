"""Input: a terminal that knows no ledger ID appends 32 puts and an addition, and its disk is imaged. The original's batch with the addition reaches no node.
The cluster is restored with --keep-client-ids, and the link between the leader and a follower is cut. The original sends the addition to the leader,
under the tag of its batch. The image then sends it to the follower, under the tag of the new ledger.
Expected: the addition executes once.
Actual: it executes twice, because the relaying follower searches the other tags only among the outcomes that it had when its link was cut.

CASE_CONTROL=1 cuts no link."""
import contextlib
import os
import shutil
import sys

from harness import create_directory, require_setup, run_case, start_cluster, wait_until
from relayed_addition_retry_times_out_links import PeerLinks

sys.path.insert(0, "python")
from ledgerkv import Add, Client, Credentials, LedgerError, Outbox, Put, Transaction

BATCH_ENTRY_COUNT = 32


def create_client(cluster, node_id, timeout=10):
    return Client(Credentials([cluster.get_endpoint_flags(node_id)[1]]), discover_members=False, timeout=timeout)


def check_image():
    cluster, directory, copy_directory = start_cluster(3, "--insecure"), create_directory("outbox"), create_directory("copy")

    def stop_cluster_after_first_batch(result):
        if result.sequence == BATCH_ENTRY_COUNT:
            cluster.wait_until_signed()
            cluster.run_restore(cluster.create_backup(), "--keep-client-ids", "--insecure")
            cluster.kill_nodes()

    with create_client(cluster, 1, timeout=3) as client, Outbox(client, directory) as outbox:
        for _ in range(BATCH_ENTRY_COUNT):
            outbox.append_transaction(Transaction([Put("filler", b"")]))
        outbox.append_transaction(Transaction([Add("counter", 1)]))
        image = {path: path.read_bytes() for path in directory.iterdir()}
        with contextlib.suppress(LedgerError):
            outbox.flush_entries(stop_cluster_after_first_batch)
        require_setup(outbox.get_status().pending_count == 1, "one pending entry", outbox.get_status())
    shutil.copytree(directory, copy_directory, dirs_exist_ok=True)
    cluster.switch_config_directory("restored")
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    require_setup(wait_until(lambda: cluster.run_client("member", "transfer-leader", 1, check=False).returncode == 0, 20), "node 1 leads", None)
    cluster.wait_until_signed()

    def send_original_after_first_batch(result):
        if result.sequence != BATCH_ENTRY_COUNT:
            return
        if os.environ.get("CASE_CONTROL") != "1":
            links.allow_only((1, 3), (2, 3))
        require_setup(wait_until(lambda: cluster.send_request(2, "PUT", "/v1/kv/probe?timeout=2s", "1")[0] == 200, 15), "node 2 commits a write", "it does not")
        with create_client(cluster, 1) as copy_client, Outbox(copy_client, copy_directory) as copy_outbox:
            copy_outbox.flush_entries(lambda _: None)
        require_setup(cluster.get_value("counter") == "1", "the counter is 1 after the original has sent", cluster.get_value("counter"))

    for path, content in image.items():
        path.write_bytes(content)
    failure = None
    with create_client(cluster, 2) as client, Outbox(client, directory) as outbox:
        try:
            outbox.flush_entries(send_original_after_first_batch)
        except LedgerError as error:
            failure = error
    value = cluster.get_value("counter")
    return value == "1", f"the counter is {value}, and the image has the error {failure}"


run_case(check_image, "the counter is 1")
