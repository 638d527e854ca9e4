"""A WAL segment with intermittent read errors and one inverted byte is neither sent nor dropped.

Input: three nodes. Node 3 is down during 6 MB of writes. One byte of a summarized segment of node 1 is inverted. In each thread, every second read
of that segment fails with EIO, until the file is replaced. Node 2 fails, and node 3 returns.
Expected: node 1 drops the segment, as it does for the inverted byte alone (docs/reference/guarantees.md#storage-faults), and a write commits.
Actual: the repeated read finds the invalid checksum, which cancels the drop. The first error then closes the replica, so no write commits.
The case needs strace. --control or CASE_CONTROL=1 inverts no byte."""
import os
import shutil
import sys
import time

import harness

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=10")
    cluster.wait_until_signed()
    cluster.stop_nodes(3)
    for _ in range(60):
        cluster.put_value("document", "v" * 100_000)
    cluster.wait_until_signed()
    # The restart empties the cache of entries. The fault follows the scrub of that start.
    cluster.stop_nodes(1)
    cluster.start_nodes(1)
    cluster.require_ready(1)
    time.sleep(8)
    summary_paths = sorted(cluster.get_data_directory(1).glob("wal/*.summary"))
    harness.require_setup(summary_paths, "a summarized segment", os.listdir(cluster.get_data_directory(1) / "wal"))
    segment_path = summary_paths[0].with_suffix("")
    inode = segment_path.stat().st_ino
    cluster.wait_until_signed()
    if not IS_CONTROL:
        harness.invert_byte(segment_path, 700_000)
    tracer = harness.start_process(["strace", "-qq", "-f", "-o", os.devnull, "-p", cluster.processes[1].pid, "--trace=pread64,read",
                                    f"--trace-path={segment_path}", "--inject=pread64,read:error=EIO:when=1+2"])
    time.sleep(1)
    harness.require_setup(tracer.poll() is None, "strace attaches to node 1", tracer.poll())
    cluster.kill_nodes(2)
    cluster.start_nodes(3)

    def commit_probe():
        # strace selects a path, whereas a bad block belongs to an inode.
        if not (segment_path.exists() and segment_path.stat().st_ino == inode):
            tracer.terminate()
        return any(cluster.send_request(node_id, "PUT", "/v1/kv/probe?timeout=1s", b"1")[0] == 200 for node_id in (1, 3))

    has_committed = harness.wait_until(commit_probe, 45, 0.5)
    detail = cluster.get_status(1).get("detail")
    return has_committed, f"a write commits within 45 s: {has_committed}; node 1 has the summary: {summary_paths[0].exists()}, and reports: {detail}"


harness.run_case(check_behavior, "two connected nodes of three, one with every committed entry, accept a write")
