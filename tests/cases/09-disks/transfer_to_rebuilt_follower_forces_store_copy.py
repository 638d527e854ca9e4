"""After a brief read error, the leader transfers its leadership to a rebuilt follower that lacks the entries, so the lagging peer copies the store.

Input: five nodes. Node 4 is down during 25 MB of writes. Node 2 is then wiped, and rebuilds itself from a copy of the store.
Node 4 returns, and nodes 3 and 5 fail. Reads of the summarized segments of leader 1 fail with EIO for 0.3 s.
Expected: node 4 catches up from the intact WAL of node 1, and a write commits within 4 s (docs/reference/guarantees.md#fault-model), as before commit e0044698.
Actual: node 2 leads, and node 4 copies the store. Writes pause for that copy and 5 s more.
The case needs strace. --control or CASE_CONTROL=1 omits the read error."""
import os
import shutil
import sys
import time

import harness

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]
MAX_PAUSE_SECONDS = 4
READ_ERROR_SECONDS = 0.3


def write_documents(cluster, prefix, count):
    for index in range(count):
        cluster.put_value(f"{prefix}/{index}", os.urandom(50_000).hex())
    cluster.wait_until_signed()


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster = harness.start_cluster(5, "--insecure", "--snapshot-interval=10")
    # All nodes trim these entries, so a wiped node cannot replay the whole log.
    write_documents(cluster, "trimmed", 80)
    cluster.run_client("member", "transfer-leader", "1")
    cluster.stop_nodes(4)
    write_documents(cluster, "retained", 250)
    cluster.stop_nodes(2)
    shutil.rmtree(cluster.get_data_directory(2))
    cluster.start_nodes(2)
    cluster.require_ready(2)
    harness.require_setup("caught up from peers" in cluster.read_log(2), "node 2 copies the store", cluster.read_log(2)[-400:])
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
                                        *(f"--trace-path={path.with_suffix('')}" for path in summary_paths), "--inject=pread64,read:error=EIO"])
        time.sleep(1)
        harness.require_setup(tracer.poll() is None, "strace attaches to node 1", tracer.poll())
    cluster.start_nodes(4)
    # Node 1 keeps its leadership only if node 4 responds before the others fail.
    if IS_CONTROL:
        harness.wait_until(lambda: "leader changed" in cluster.read_log(4).rpartition("opened the data directory")[2] and cluster.get_status(4).get("node_id"), 15, 0.01)
    else:
        has_failed = harness.wait_until(lambda: "input/output error" in cluster.read_log(1), 15, 0.01)
        harness.require_setup(has_failed, "a read of node 1 fails", cluster.read_diagnostics(1)[-400:])
    cluster.kill_nodes(3, 5)
    started_at = time.monotonic()
    if not IS_CONTROL:
        time.sleep(READ_ERROR_SECONDS)
        tracer.terminate()
    has_committed = harness.wait_until(lambda: cluster.send_request(2, "PUT", "/v1/kv/probe?timeout=500ms", b"1")[0] == 200, 45, 0.05)
    pause_seconds = time.monotonic() - started_at
    has_copied = "caught up from peers" in cluster.read_log(4)
    return has_committed and pause_seconds < MAX_PAUSE_SECONDS, f"a write commits: {has_committed}, after {pause_seconds:.1f} s; node 4 has copied the store: {has_copied}"


harness.run_case(check_behavior, f"three connected nodes of five, one with every entry in an intact WAL, accept a write within {MAX_PAUSE_SECONDS} s")
