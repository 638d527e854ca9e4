"""Input: a cluster of 0.2.0 has 1.5 million client IDs of outboxes, which that release keeps for ever, up to 32 for each opening.
The node is upgraded, and a client writes while the upgrade is finalized.
Expected: the cluster is upgraded "while it serves" (docs/operations/upgrading.md), with memory that does not depend on the rows on disk.
Actual: the apply path reads every such row into memory, and no write commits meanwhile. Both grow linearly:
with three nodes and 3 million rows, writes stalled for 9.9 s and each node grew by 1.3 GB.

CASE_CONTROL=1 uses as many chosen IDs, which are read but not copied. The case needs LEDGERKV_TEST_PREVIOUS_BINARY."""
import concurrent.futures
import os
import pathlib
import re
import sys
import time

from harness import require_setup, run_case, start_cluster

ROW_COUNT, STREAM_LINE_COUNT, MAX_GROWTH_MIB = 1_500_000, 5000, 256
LINE = '{"client_id":"gate.%020x' + ("-" if os.environ.get("CASE_CONTROL") else ".") + '%d%s","request_number":%d,"writes":[{"key":"key","add":1}]}\n'


def check_finalizing() -> tuple[bool, str]:
    current_binary, sys.argv[1] = sys.argv[1], os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY", "")
    require_setup(sys.argv[1], "LEDGERKV_TEST_PREVIOUS_BINARY", "it is unset")
    cluster = start_cluster(1)
    tag, number = "@" + cluster.get_ledger_id()[:8], time.time_ns() // 1_000_000 << 20

    def send_stream(first_index: int) -> None:
        body = "".join(LINE % (index // 32, index % 32, tag, number) for index in range(first_index, first_index + STREAM_LINE_COUNT))
        cluster.send_request(1, "POST", "/v1/transactions/stream", body, {"Content-Type": "application/x-ndjson"}, timeout=60)

    def read_peak_mib() -> int:
        return int(re.findall(r"VmHWM:\s+(\d+)", pathlib.Path(f"/proc/{cluster.processes[1].pid}/status").read_text())[0]) >> 10

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(send_stream, range(0, ROW_COUNT, STREAM_LINE_COUNT)))
        require_setup(cluster.get_value("key") == str(ROW_COUNT), f"{ROW_COUNT} commits", cluster.get_value("key"))
        cluster.stop_nodes()
        sys.argv[1] = current_binary
        cluster.start_all_nodes()
        initial_mib, longest_seconds = read_peak_mib(), 0.0
        finalizing = executor.submit(cluster.run_client, "upgrade", "finalize", "--timeout=60s")
        while not finalizing.done():
            started_at = time.monotonic()
            cluster.send_request(1, "PUT", "/v1/kv/probe?timeout=60s", "value", timeout=60)
            longest_seconds = max(longest_seconds, time.monotonic() - started_at)
        finalizing.result()
    growth_mib = read_peak_mib() - initial_mib
    return growth_mib <= MAX_GROWTH_MIB, f"it grows by {growth_mib} MiB, and one write takes {longest_seconds:.1f} s"


run_case(check_finalizing, f"finalizing adds at most {MAX_GROWTH_MIB} MiB to the node's peak memory")
