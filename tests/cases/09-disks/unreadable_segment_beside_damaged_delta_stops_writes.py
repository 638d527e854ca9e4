"""A damaged delta prevents the drop of an unreadable WAL segment, and writes stop.

Input: three nodes. Node 3 is down during 6 MB of writes. One byte of a snapshot delta of node 1 is inverted, and reads of
one summarized segment fail with EIO, until the file is replaced. Node 2 fails, and node 3 returns.
Expected: a write commits, since a majority is connected (docs/reference/guarantees.md#fault-model).
Actual: the verification of the store fails, so node 1 keeps the segment. It closes its replica and waits for node 2, and no write commits.
The case needs strace. CASE_CONTROL=1 leaves the delta intact."""
import os
import shutil
import time

import harness

IS_CONTROL = bool(os.environ.get("CASE_CONTROL"))
COMMIT_TIMEOUT_SECONDS = 20


def damage_delta(snapshot_directory):
    if not IS_CONTROL:
        path = max(snapshot_directory.glob("*.delta"), key=lambda path: path.stat().st_size)
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 0xFF
        path.unlink()  # A table of the store may link to the same inode, and stays intact.
        path.write_bytes(content)


def check_writes(damage_snapshot_file):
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
    damage_snapshot_file(cluster.get_data_directory(1) / "snapshots")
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

    has_committed = harness.wait_until(commit_probe, COMMIT_TIMEOUT_SECONDS, 0.5)
    detail = cluster.get_status(1).get("detail")
    return has_committed, f"a write commits within {COMMIT_TIMEOUT_SECONDS} s: {has_committed}; node 1 has the summary: {summary_paths[0].exists()}, and reports: {detail}"


if __name__ == "__main__":
    harness.run_case(lambda: check_writes(damage_delta), "two connected nodes of three accept a write")
