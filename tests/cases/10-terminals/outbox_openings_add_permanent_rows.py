"""Input: a terminal opens its outbox 10 times, and each time sends a backlog of 100 entries that overwrite the same key.
Expected: each opening has one undated client ID, and so one permanent row (docs/reference/guarantees.md states that limit).
Actual: each opening had 32, and with principals as many claims.

With CASE_CONTROL=1 each opening sends one entry."""
import os
import sys

from harness import create_directory, require_setup, run_case, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Client, Outbox, OutboxEntry, Put, Transaction, load_credentials

OPENING_COUNT = 10


def check_client_ids():
    cluster, directory = start_cluster(1), create_directory("outbox")
    backlog_count = 1 if os.environ.get("CASE_CONTROL") else 100
    with Client(load_credentials(cluster.config_directory / "admin")) as client:
        for _ in range(OPENING_COUNT):
            with Outbox(client, directory) as outbox:
                outbox.append_entries([OutboxEntry(Transaction([Put("container/A", b"yard")]))] * backlog_count)
                outbox.flush_entries(lambda _: None)
        client_ids = [event.request_id.client_id for event in client.iterate_history("container/A")]
    require_setup(len(client_ids) == OPENING_COUNT * backlog_count, f"{OPENING_COUNT * backlog_count} writes", len(client_ids))
    undated_count = len({client_id for client_id in client_ids if "~t" not in client_id})
    return undated_count <= OPENING_COUNT, f"{undated_count} undated client IDs"


run_case(check_client_ids, f"at most {OPENING_COUNT} undated client IDs")
