"""Input: a terminal opens its outbox 100 times, and each time sends one entry that overwrites the same key.
Expected: the count of undated client IDs is bounded, since the cluster keeps a row for each for ever (docs/expiry.md#old-clients).
Actual: each opening adds one. With principals, its claim adds a second row.

With CASE_CONTROL=1 the terminal sends the entries in one opening."""
import os
import sys

from harness import create_directory, require_setup, run_case, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Client, Outbox, Put, Transaction, load_credentials

ENTRY_COUNT, MAX_CLIENT_ID_COUNT = 100, 32


def check_client_ids():
    cluster, directory = start_cluster(1), create_directory("outbox")
    opening_count = 1 if os.environ.get("CASE_CONTROL") else ENTRY_COUNT
    with Client(load_credentials(cluster.config_directory / "admin")) as client:
        for _ in range(opening_count):
            with Outbox(client, directory) as outbox:
                for _ in range(ENTRY_COUNT // opening_count):
                    outbox.append_transaction(Transaction([Put("container/A", b"yard")]))
                    outbox.flush_entries(lambda _: None)
        client_ids = [event.request_id.client_id for event in client.iterate_history("container/A")]
    require_setup(len(client_ids) == ENTRY_COUNT, f"{ENTRY_COUNT} writes", len(client_ids))
    undated_count = len({client_id for client_id in client_ids if "~t" not in client_id})
    return undated_count <= MAX_CLIENT_ID_COUNT, f"{undated_count} undated client IDs"


run_case(check_client_ids, f"at most {MAX_CLIENT_ID_COUNT} undated client IDs")
