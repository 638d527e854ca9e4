"""A leader whose disk reads slowly keeps leading, and its own plain terminals fall behind without bound.

Input: three nodes whose rows are only in the store's tables. strace delays each read of the leader's tables by 400 ms, as with a cold page cache; its syncs stay fast.
The leader and a follower each have a plain terminal with a timeout of 3 s, which overwrites 10 rows a second for 20 s.
CASE_CONTROL=1 slows that follower's reads instead. The case needs strace.
Expected: the leadership or the terminal moves, or the slow node's terminal commits at least half as many writes as the other.
Actual: the leader keeps its term and its terminal, which commits a small part of its arrivals."""
import os
import shutil
import subprocess
import time

import harness
from plain_terminals import run_terminals

ARRIVAL_COUNT, DURATION_SECONDS = 200, 20


def delay_table_reads(cluster: harness.Cluster, node_id: int) -> None:
    process_id, data_directory = cluster.processes[node_id].pid, cluster.get_data_directory(node_id).resolve()
    paths = [path for name in ("store", "snapshots") for path in (data_directory / name).rglob("*") if path.is_file()]
    tracer = harness.start_process(
        ["strace", "-f", "-qq", "-o", os.devnull, "-p", process_id, "--trace=pread64,preadv2", *(f"--trace-path={path}" for path in paths),
         "--inject=pread64:delay_enter=400ms", "--inject=preadv2:error=EAGAIN"], stderr=subprocess.DEVNULL)

    def is_traced() -> bool:
        with open(f"/proc/{process_id}/status") as status:
            return f"TracerPid:\t{tracer.pid}\n" in status.read()

    harness.require_setup(harness.wait_until(is_traced, 10), f"strace attaches to node {node_id}", f"exit status {tracer.poll()}")
    time.sleep(1)


def check_behavior() -> tuple[bool, str]:
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=1000")
    cluster.import_rows("container", 2 * ARRIVAL_COUNT, 8000)
    cluster.import_rows("padding", 620)
    cluster.wait_until_signed()
    time.sleep(5)  # The idle cluster completes its flushes.
    before = cluster.get_status()
    slow_id, healthy_id = before["leader_id"], before["leader_id"] % 3 + 1
    if os.environ.get("CASE_CONTROL") == "1":
        slow_id, healthy_id = healthy_id, slow_id
    delay_table_reads(cluster, slow_id)
    keys = [f"container/{index:05}" for index in range(2 * ARRIVAL_COUNT)]
    results = run_terminals(cluster, {slow_id: keys[:ARRIVAL_COUNT], healthy_id: keys[ARRIVAL_COUNT:]}, DURATION_SECONDS)
    slow, healthy, after = results[slow_id], results[healthy_id], cluster.get_status(healthy_id)
    harness.require_setup(healthy.commit_count >= ARRIVAL_COUNT / 2, "the other terminal commits half of its arrivals", results)
    return after["leader_id"] != before["leader_id"] or slow.move_count > 0 or slow.commit_count >= healthy.commit_count / 2, (
        f"of {ARRIVAL_COUNT} arrivals, the terminal of slow node {slow_id} commits {slow.commit_count} and moves {slow.move_count} times; the other commits "
        f"{healthy.commit_count}; leader {before['leader_id']} in term {before['term']} became leader {after['leader_id']} in term {after['term']}")


harness.run_case(check_behavior, "the leadership or the terminal moves, or it commits half as many writes as the other")
