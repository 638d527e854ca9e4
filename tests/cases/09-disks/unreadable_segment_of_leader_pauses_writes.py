"""A leader with an unreadable old WAL segment keeps its leadership, although a follower could send those entries to the lagging peers.

Input: five nodes. Nodes 4 and 5 are down during 6 MB of writes. Reads of one summarized segment of leader 1 fail with EIO. Nodes 4 and 5 return, and node 3 fails.
Expected: a write commits within 4 s, since four nodes are connected and node 2 has every entry (docs/reference/guarantees.md#fault-model), as in release 0.2.0-dev.
Actual: node 1 drops the segment after 4 s. Nodes 4 and 5 then copy the store, and the first write commits after about 10 s.
The case needs strace. --control or CASE_CONTROL=1 omits the read error."""
import os
import shutil
import sys
import time

import harness

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]
MAX_PAUSE_SECONDS = 4


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster = harness.start_cluster(5, "--insecure", "--snapshot-interval=10")
    cluster.wait_until_signed()
    cluster.run_client("member", "transfer-leader", "1")
    cluster.stop_nodes(4, 5)
    for _ in range(60):
        cluster.put_value("document", "v" * 100_000)
    cluster.wait_until_signed()
    # The restart empties the cache of entries. The fault follows the scrub of that start.
    cluster.stop_nodes(1)
    cluster.start_nodes(1)
    cluster.require_ready(1)
    time.sleep(8)
    cluster.run_client("member", "transfer-leader", "1")
    summary_paths = sorted(cluster.get_data_directory(1).glob("wal/*.summary"))
    harness.require_setup(summary_paths, "a summarized segment", os.listdir(cluster.get_data_directory(1) / "wal"))
    if not IS_CONTROL:
        tracer = harness.start_process(["strace", "-qq", "-f", "-o", os.devnull, "-p", cluster.processes[1].pid, "--trace=pread64,read",
                                        f"--trace-path={summary_paths[0].with_suffix('')}", "--inject=pread64,read:error=EIO"])
        time.sleep(1)
        harness.require_setup(tracer.poll() is None, "strace attaches to node 1", tracer.poll())
    cluster.start_nodes(4, 5)
    cluster.kill_nodes(3)
    started_at = time.monotonic()
    has_committed = harness.wait_until(lambda: cluster.send_request(2, "PUT", "/v1/kv/probe?timeout=500ms", b"1")[0] == 200, 45, 0.05)
    pause_seconds = time.monotonic() - started_at
    harness.require_setup(IS_CONTROL or "input/output error" in cluster.read_log(1), "a read of node 1 fails", cluster.read_diagnostics(1)[-400:])
    return has_committed and pause_seconds < MAX_PAUSE_SECONDS, f"a write commits: {has_committed}, after {pause_seconds:.1f} s"


harness.run_case(check_behavior, f"four connected nodes of five accept a write within {MAX_PAUSE_SECONDS} s")
