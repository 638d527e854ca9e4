"""Input: a running outbox has sent entries through the only node that its terminal reaches. The link between that follower and the leader is cut, so it
relays its writes. The terminal appends an entry, and is offline for 11 s before it sends it.
Expected: the entry commits through the relay, as with commit 1ef112a (docs/internals/failure-detection.md#relaying).
Actual: the header Ledger-Match-Principals makes the node do a linearizable read, which it cannot. The entry, and all behind it, wait until the link
is repaired. In a restored ledger, Ledger-Match-Tags does the same to every entry of any age.

With CASE_CONTROL=1 the entry is sent at once. With CASE_RESTORED=1 it is sent at once, in a restored ledger."""
import dataclasses
import os
import sys
import time

from harness import Cluster, create_directory, require_setup, run_case, wait_until
from relayed_addition_retry_times_out_links import PeerLinks

sys.path.insert(0, "python")
from ledgerkv import Client, LedgerError, Outbox, Put, Transaction, load_credentials


def check_outbox():
    cluster, is_restored = Cluster(3), os.environ.get("CASE_RESTORED") == "1"
    if is_restored:
        cluster.start_all_nodes()
        cluster.wait_until_signed()
        cluster.run_restore(cluster.create_backup())
        cluster.switch_config_directory("restored")
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    cluster.wait_until_signed()
    leader_id = cluster.get_status()["leader_id"]
    follower_id, relay_id = leader_id % 3 + 1, (leader_id + 1) % 3 + 1
    credentials = dataclasses.replace(load_credentials(cluster.config_directory / "admin"), endpoints=[cluster.get_endpoint_flags(follower_id)[1]])
    results, failure = [], None
    with Client(credentials, discover_members=False, timeout=4) as client, Outbox(client, create_directory("outbox")) as outbox:
        outbox.append_transaction(Transaction([Put("container/1", b"yard")]))
        outbox.flush_entries(lambda _: None)
        links.allow_only((leader_id, relay_id), (follower_id, relay_id))
        time.sleep(2)
        require_setup(wait_until(lambda: cluster.send_request(follower_id, "PUT", "/v1/kv/probe?timeout=2s", "1")[0] == 200, 15), "the follower relays a write", "it does not")
        outbox.append_transaction(Transaction([Put("container/2", b"truck")]))
        time.sleep(0 if is_restored or os.environ.get("CASE_CONTROL") == "1" else 11)
        for _ in range(3):
            try:
                outbox.flush_entries(results.append)
            except LedgerError as error:
                failure = str(error)[:200]
        plain_id = client.put_value("plain", b"1").transaction_id
    require_setup(cluster.get_status(relay_id)["leader_id"] == leader_id, "no change of the leader", cluster.get_status(relay_id))
    return len(results) == 1, f"{len(results)} results after 3 flushes; error: {failure}; a plain write of the same client commits as {plain_id}"


run_case(check_outbox, "the entry commits through the relaying node")
