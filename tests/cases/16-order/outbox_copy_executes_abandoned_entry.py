"""A copy of an outbox executes an entry that another copy has abandoned.

Input: an entry is pending, and was never sent, when the outbox's directory is copied. The program abandons it in the original. The copy is then flushed.
With CASE_CONTROL=1 the original also sends a later entry of the same opening.
Expected: the entry does not execute, since "an abandoned entry is never sent again" (docs/reference/outbox.md).
Actual: the copy commits it."""
import os
import shutil
import sys

from harness import create_directory, run_case, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Client, Outbox, OutboxResult, Put, Transaction, load_credentials


def check_behavior() -> tuple[bool, str]:
    cluster, directory = start_cluster(1), create_directory("outbox")
    results: list[OutboxResult] = []
    with Client(load_credentials(cluster.config_directory / "admin")) as client:
        with Outbox(client, directory) as outbox:
            sequence = outbox.append_transaction(Transaction([Put("container/C1", b"released")]))
            if os.environ.get("CASE_CONTROL") == "1":
                outbox.append_transaction(Transaction([Put("container/C2", b"yard")]))
        copied_directory = shutil.copytree(directory, cluster.directory / "copy")
        with Outbox(client, directory) as outbox:
            outbox.abandon_entry(sequence, results.append)
            outbox.flush_entries(results.append)
        with Outbox(client, copied_directory) as outbox:
            outbox.flush_entries(results.append)
    value = cluster.get_value("container/C1")
    return value is None, f"the entry has the results {[str(result.failure or result.transaction_id) for result in results if result.sequence == sequence]}, and its key has the value {value!r}"


run_case(check_behavior, "the abandoned entry does not execute")
