"""Input: a terminal has one endpoint, a 1 Mbit/s uplink and a timeout of 4 s. It sends a row of 320 KB and a small one, which the link carries in 2.6 s.
It runs the import three times, and a Python program that opens an outbox with those entries and flushes it three times.
Expected: both finish, since the whole batch fits the timeout and the attempt timeout (docs/reference/import.md#running-it-again).
Actual: the client cancels the batch after half of the timeout, and its first row does not fit the other half. Every run fails in that way.

With CASE_CONTROL=1 the small row is left out, so the request is no batch and keeps its whole timeout."""
import contextlib
import os
import sys

from harness import create_directory, format_result, run_case, run_command, start_cluster
from hedge_starves_slow_uplink_link import Uplink

sys.path.insert(0, "python")
from ledgerkv import Client, Credentials, LedgerError, Outbox, Put, Transaction

UPLINK_BYTES_PER_SECOND, TIMEOUT_SECONDS, RUN_COUNT = 125_000, 4, 3


def check_batches():
    cluster, results = start_cluster(1, "--insecure"), []
    endpoint = Uplink(UPLINK_BYTES_PER_SECOND).start_proxy(cluster.client_ports[1])
    rows = [("manifest", "v" * 320_000)] + ([] if os.environ.get("CASE_CONTROL") == "1" else [("state", "sent")])
    for _ in range(RUN_COUNT):
        result = run_command("import", "-", "--endpoints", endpoint, f"--timeout={TIMEOUT_SECONDS}s", check=False,
                             input_text="key,value\n" + "".join(f"{key},{value}\n" for key, value in rows))
        if result.returncode == 0:
            break
    directory = create_directory("outbox")
    for run_index in range(RUN_COUNT):
        with Client(Credentials([endpoint]), timeout=TIMEOUT_SECONDS) as client, Outbox(client, directory) as outbox, contextlib.suppress(LedgerError):
            for key, value in rows if run_index == 0 else []:
                outbox.append_transaction(Transaction([Put("outbox/" + key, value.encode())]))
            outbox.flush_entries(results.append)
    return result.returncode == 0 and len(results) == len(rows), f"the last import has {format_result(result)}; the outbox has {len(results)} of {len(rows)} results"


run_case(check_batches, "the import and the outbox finish")
