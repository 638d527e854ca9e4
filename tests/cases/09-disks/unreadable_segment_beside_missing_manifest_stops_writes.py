"""A missing snapshot manifest, which a node derives from its own files, prevents the drop of an unreadable WAL segment.

Input: three nodes. Node 3 is down during 6 MB of writes. Node 1 loses its oldest snapshot manifest, and reads of one summarized segment fail with EIO,
until the file is replaced. Node 2 fails, and node 3 returns.
Expected: node 1 derives the manifest and drops the segment (docs/reference/guarantees.md#storage-faults), and a write commits.
Actual: the verification of the store fails, and starts no repair. Node 1 closes its replica and waits for node 2, so no write commits.
The case needs strace. --control or CASE_CONTROL=1 keeps the manifest."""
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
        min(cluster.get_data_directory(1).glob("snapshots/*.manifest")).unlink()
    tracer = harness.start_process(["strace", "-qq", "-f", "-o", os.devnull, "-p", cluster.processes[1].pid, "--trace=pread64,read",
                                    f"--trace-path={segment_path}", "--inject=pread64,read:error=EIO"])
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
