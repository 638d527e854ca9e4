"""Input: a terminal reaches only one follower. The link between that follower and the leader is cut, so it relays its writes.
The terminal's program restarts, opens its outbox, appends an entry and sends it.
Expected: the entry commits through the relay, as a plain write of the same client does (docs/internals/failure-detection.md#relaying).
Actual: the outbox first sends a linearizable GET /v1/whoami, which that node refuses. The entry waits until the link is repaired.

With CASE_CONTROL=1 the outbox stays open across the cut."""
import contextlib
import dataclasses
import os
import sys
import time

from harness import Cluster, create_directory, require_setup, run_case, wait_until
from relayed_addition_retry_times_out_links import PeerLinks

sys.path.insert(0, "python")
from ledgerkv import Client, LedgerError, Outbox, Put, Transaction, load_credentials


def check_outbox():
    cluster, directory = Cluster(3), create_directory("outbox")
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    cluster.wait_until_signed()
    leader_id = cluster.get_status()["leader_id"]
    follower_id, relay_id = leader_id % 3 + 1, (leader_id + 1) % 3 + 1
    credentials = dataclasses.replace(load_credentials(cluster.config_directory / "admin"), endpoints=[cluster.get_endpoint_flags(follower_id)[1]])
    results, failure = [], None
    with contextlib.ExitStack() as stack:
        def open_outbox():
            client = stack.enter_context(Client(credentials, discover_members=False, timeout=4))
            return client, stack.enter_context(Outbox(client, directory))

        client, outbox = open_outbox()
        outbox.append_transaction(Transaction([Put("container/1", b"yard")]))
        outbox.flush_entries(lambda _: None)
        links.allow_only((leader_id, relay_id), (follower_id, relay_id))
        time.sleep(3)
        require_setup(wait_until(lambda: cluster.send_request(follower_id, "PUT", "/v1/kv/probe?timeout=2s", "1")[0] == 200, 15), "the follower relays a write", "it does not")
        if os.environ.get("CASE_CONTROL") != "1":
            stack.close()
            client, outbox = open_outbox()
        outbox.append_transaction(Transaction([Put("container/2", b"truck")]))
        for _ in range(3):
            try:
                outbox.flush_entries(results.append)
            except LedgerError as error:
                failure = str(error)[:200]
        plain_id = client.put_value("plain", b"1").transaction_id
    require_setup(cluster.get_status(relay_id)["leader_id"] == leader_id, "no change of the leader", cluster.get_status(relay_id))
    return len(results) == 1, f"{len(results)} results after 3 flushes; error: {failure}; a plain write of the same client commits as {plain_id}"


run_case(check_outbox, "the entry commits through the relaying node")
