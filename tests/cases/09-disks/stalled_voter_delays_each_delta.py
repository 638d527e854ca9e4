"""A follower with a stalled disk delays each delta of another follower's catch-up, so writes stop for about 50 s.

Input: three nodes. Node 3 is down for longer than wal_retention covers. The disk of node 2 then stalls, and node 3 starts with its intact disk.
Expected: node 3 uses its copy if too few voters answer within 5 s (docs/reference/guarantees.md), so nodes 1 and 3 commit.
Actual: node 3 waits twice for pollTimeout for each delta, ten deltas at a time.
The case needs strace. CASE_CONTROL=1 kills node 2 instead."""
import os
import pathlib
import subprocess
import time

import harness

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
STALLED_CALLS = "pread64,pwrite64,pwritev,fsync,fdatasync"


def start_cluster():
    cluster = harness.Cluster(3, "--insecure", "--snapshot-interval=50")
    for node_id in cluster.node_ids:
        path = cluster.get_node_directory(node_id) / "config.toml"
        path.write_text('wal_retention = "1 MiB"\n' + path.read_text())
    cluster.start_all_nodes()
    cluster.run_client("member", "transfer-leader", "1")
    return cluster


def exceed_wal_retention(cluster, prefix, row_count):
    for _ in range(40):
        is_written = harness.wait_until(lambda: cluster.send_request(1, "PUT", "/v1/kv/large", os.urandom(600_000))[0] == 200, 20)
        harness.require_setup(is_written, "a write commits within 20 s", cluster.get_status())
    cluster.import_rows(prefix, row_count)
    time.sleep(2)


def stall_disk(cluster, node_id):
    process_id = cluster.processes[node_id].pid
    tracer = harness.start_process(["strace", "-f", "-qq", "-o", os.devnull, "-p", process_id, "-e", f"trace={STALLED_CALLS},preadv2,mincore,io_submit",
                                    "-e", f"inject={STALLED_CALLS}:delay_enter=110s", "-e", "inject=preadv2,mincore,io_submit:error=EAGAIN"], stderr=subprocess.DEVNULL)
    status_path = pathlib.Path(f"/proc/{process_id}/status")
    is_traced = harness.wait_until(lambda: f"TracerPid:\t{tracer.pid}\n" in status_path.read_text(), 10)
    harness.require_setup(is_traced, f"strace attaches to node {node_id}", tracer.poll())
    time.sleep(1)


def check_behavior():
    cluster = start_cluster()
    cluster.kill_nodes(3)
    exceed_wal_retention(cluster, "rows", 3000)
    if IS_CONTROL:
        cluster.kill_nodes(2)
    else:
        stall_disk(cluster, 2)
    cluster.start_nodes(3)
    start_time = time.monotonic()
    is_written = harness.wait_until(lambda: cluster.send_request(1, "PUT", "/v1/kv/probe?timeout=2s", b"1")[0] == 200, 30)
    harness.require_setup("catching up from peers" in cluster.read_log(3), "node 3 copies files", cluster.read_diagnostics(3))
    return is_written, f"is_written={is_written} after {time.monotonic() - start_time:.0f} s; node 3 reports {cluster.get_status(3).get('detail')!r}"


if __name__ == "__main__":
    harness.run_case(check_behavior, "a write commits within 30 s of the start of node 3")
