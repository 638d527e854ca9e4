"""The log of an outbox grows for as long as its backlog never falls to one batch.

Input: a Python outbox has 100 pending entries of 4 KB. Its handler appends a new one for each result, 2,000 times. With CASE_CONTROL=1 the backlog has 10 entries.
Expected: outbox.log stays below 4 MB, since at most 0.6 MB is pending.
Actual: it holds every entry that was sent, until the backlog ends. The Go and Java outboxes have the same rule."""
import os
import sys

from harness import create_directory, require_setup, run_case, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Client, Outbox, OutboxEntry, OutboxResult, Put, Transaction, load_credentials

APPEND_COUNT, MAX_LOG_BYTES = 2000, 4_000_000
TRANSACTION = Transaction([Put("photo", b"v" * 4000)])


def check_behavior() -> tuple[bool, str]:
    cluster, directory = start_cluster(1), create_directory("outbox")
    log_sizes: list[int] = []
    with Client(load_credentials(cluster.config_directory / "admin")) as client, Outbox(client, directory) as outbox:
        def handle_result(result: OutboxResult) -> None:
            require_setup(result.failure is None, "each entry commits", result.failure)
            log_sizes.append((directory / "outbox.log").stat().st_size)
            if len(log_sizes) <= APPEND_COUNT:
                outbox.append_transaction(TRANSACTION)

        outbox.append_entries([OutboxEntry(TRANSACTION)] * (10 if os.environ.get("CASE_CONTROL") == "1" else 100))
        while outbox.get_status().pending_count:
            outbox.flush_entries(handle_result)
    return max(log_sizes) < MAX_LOG_BYTES, f"the log reaches {max(log_sizes)} bytes during {len(log_sizes)} results"


run_case(check_behavior, f"the log stays below {MAX_LOG_BYTES} bytes")
