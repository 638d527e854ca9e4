"""Input: 32 puts and then an addition are pending in two copies of an outbox. One copy sends the puts to a follower, as a new principal.
The other then sends all entries to another node. The first copy sends the addition at once.
Expected: the addition executes once, and both copies get that result.
Actual: with a node of 0.2.0-dev, which made no claim, it executed twice, because the follower reused for about 10 s the search among the principals that it made for the puts.

earlier_node_repeats_outbox_entry shows that an old node executes no such entry. With CASE_CONTROL=1 the first copy waits 15 s before it sends the addition."""
import dataclasses
import os
import shutil
import sys
import time

from harness import Cluster, create_directory, require_setup, run_case, wait_until
from relayed_addition_retry_times_out_links import PeerLinks

sys.path.insert(0, "python")
from ledgerkv import Add, Client, LedgerError, Outbox, Put, Transaction, load_credentials

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
BATCH_ENTRY_COUNT = 32
SEARCH_EXPIRY_SECONDS = 15
LEADER_ID, FOLLOWER_ID, OTHER_NODE_ID = 1, 2, 3


def create_client(cluster, credentials_directory, node_id):
    credentials = dataclasses.replace(load_credentials(credentials_directory), endpoints=[cluster.get_endpoint_flags(node_id)[1]])
    return Client(credentials, discover_members=False)


def check_copies(delay_seconds, cuts_leader_link):
    """Sends the addition to OTHER_NODE_ID, and delay_seconds later to FOLLOWER_ID, which relays if cuts_leader_link is true."""
    cluster = Cluster(3)
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    require_setup(wait_until(lambda: cluster.run_client("member", "transfer-leader", LEADER_ID, check=False).returncode == 0, 20), f"node {LEADER_ID} leads", None)
    previous, new = (cluster.add_principal(name, "read,write") for name in ("previous", "new"))
    directory, copy_directory = create_directory("outbox"), create_directory("copy")
    with create_client(cluster, previous, LEADER_ID) as client, Outbox(client, directory) as outbox:
        outbox.append_transaction(Transaction([Put("first", b"")]))
        outbox.flush_entries(lambda _: None)
    with create_client(cluster, previous, LEADER_ID) as client, Outbox(client, directory) as outbox:
        for _ in range(BATCH_ENTRY_COUNT):
            outbox.append_transaction(Transaction([Put("filler", b"")]))
        outbox.append_transaction(Transaction([Add("counter", 1)]))
    shutil.copytree(directory, copy_directory, dirs_exist_ok=True)

    def send_copy_after_first_batch(result):
        if result.sequence != 1 + BATCH_ENTRY_COUNT:
            return
        if cuts_leader_link:
            links.allow_only((LEADER_ID, OTHER_NODE_ID), (FOLLOWER_ID, OTHER_NODE_ID))
        with create_client(cluster, previous, OTHER_NODE_ID) as copy_client, Outbox(copy_client, copy_directory) as copy_outbox:
            copy_outbox.flush_entries(lambda _: None)
        require_setup(cluster.get_value("counter") == "1", "the counter is 1 after the copy has sent", cluster.get_value("counter"))
        time.sleep(delay_seconds)

    failure = None
    with create_client(cluster, new, FOLLOWER_ID) as client, Outbox(client, directory) as outbox:
        try:
            outbox.flush_entries(send_copy_after_first_batch)
        except LedgerError as error:
            failure = error.code
    value = cluster.get_value("counter")
    return value == "1" and failure is None, f"the counter is {value}, and the sender has the error {failure}"


if __name__ == "__main__":
    run_case(lambda: check_copies(SEARCH_EXPIRY_SECONDS if IS_CONTROL else 0, cuts_leader_link=False), "the counter is 1")
