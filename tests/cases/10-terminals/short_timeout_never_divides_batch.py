"""Input: a terminal has a 1 Mbit/s uplink and a timeout of 5 s. It flushes a Python outbox with 40 entries of 20 KB three times, and runs an import of 40 such
rows three times. The link carries one entry in 0.2 s.
Expected: the client divides its batches, and both make progress (docs/reference/client.md#failover-and-hedging).
Actual: only an attempt timeout, also 5 s, lowers the size limit, and the call's deadline comes first. Each flush or run sends the whole batch again, without a result.

With CASE_CONTROL=1 the timeout is 10 s."""
import contextlib
import os
import sys

from harness import create_directory, format_result, format_rows, run_case, run_command, start_cluster
from hedge_starves_slow_uplink_link import Uplink

sys.path.insert(0, "python")
from ledgerkv import Client, Credentials, LedgerError, Outbox, Put, Transaction

ENTRY_COUNT, VALUE_BYTES, UPLINK_BYTES_PER_SECOND = 40, 20_000, 125_000


def check_batches():
    cluster, uplink, results = start_cluster(3, "--insecure"), Uplink(UPLINK_BYTES_PER_SECOND), []
    endpoints, timeout = [uplink.start_proxy(port) for port in cluster.client_ports.values()], 10 if os.environ.get("CASE_CONTROL") else 5
    with Client(Credentials(endpoints), timeout=timeout) as client, Outbox(client, create_directory("outbox")) as outbox:
        for index in range(ENTRY_COUNT):
            outbox.append_transaction(Transaction([Put(f"photo/{index}", os.urandom(VALUE_BYTES))]))
        for _ in range(3):
            with contextlib.suppress(LedgerError):
                outbox.flush_entries(results.append)
    for _ in range(3):
        result = run_command("import", "-", "--endpoints", ",".join(endpoints), f"--timeout={timeout}s", input_text=format_rows("row", ENTRY_COUNT, VALUE_BYTES), check=False)
        if result.returncode == 0:
            break
    return len(results) == ENTRY_COUNT and result.returncode == 0, f"the outbox has {len(results)} of {ENTRY_COUNT} results; the last import has {format_result(result)}"


run_case(check_batches, "the outbox and the import finish")
