"""A transient read error during a replacement loses intact chunks.

Input: one node without an archive is moved with "member replace 1". Its reads of three intact sealed chunks fail with EIO for the first 5 s of node 2.
Expected: "a replaced node also stays until its replacement has the old chunks" (docs/operations/membership.md), so node 2 gets every chunk.
Actual: node 2 takes the failed reads for lost chunks and skips them. Node 1 is removed with the only copies, and "member list --wait" exits with status 0.
The case needs strace. CASE_CONTROL=1 leaves out the read errors."""
import os
import shutil
import time

import harness

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
KEY_COUNT = 30


def start_cluster_with_history(node_count):
    cluster = harness.start_cluster(node_count, "--insecure", "--chunk-size=64KiB", "--snapshot-interval=50")
    for index in range(KEY_COUNT):
        cluster.put_value(f"container/{index}", "held by the first owner")
        cluster.import_rows(f"padding/{index}", 130, 700)
    cluster.wait_until_signed()
    time.sleep(8)  # An idle cluster trims its WAL, so that a new node copies files.
    return cluster


def list_chunk_paths(cluster, node_id):
    return sorted(cluster.get_data_directory(node_id).resolve().glob("ledger/*.chunk"))


def count_histories(cluster, node_id):
    return sum(cluster.send_request(node_id, "GET", f"/v1/history/container/{index}?timeout=2s")[0] == 200 for index in range(KEY_COUNT))


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster = start_cluster_with_history(1)
    paths = list_chunk_paths(cluster, 1)
    cluster.run_client("member", "replace", 1, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(2))
    cluster.node_ids.append(2)
    tracer = harness.start_process(["strace", "-qq", "-f", "-o", os.devnull, "-p", cluster.processes[1].pid, "--trace=read,pread64",
                                    *(f"--trace-path={path}" for path in paths[6:9]), *([] if IS_CONTROL else ["--inject=read,pread64:error=EIO"])])
    time.sleep(1)
    harness.require_setup(tracer.poll() is None, "strace attaches to node 1", tracer.poll())
    cluster.start_nodes(2)
    time.sleep(5)
    tracer.terminate()
    result = cluster.run_client("member", "list", "--wait=40s")
    cluster.require_ready(2)

    def list_missing_names():
        return {path.name for path in paths} - {path.name for path in list_chunk_paths(cluster, 2)}

    return harness.wait_until(lambda: not list_missing_names(), 15), (
        f"member list --wait has {harness.format_result(result)}, node 1 answers {cluster.send_request(1, 'GET', '/readyz')}, "
        f"and node 2 lacks {len(list_missing_names())} chunks and returns {count_histories(cluster, 2)} of {KEY_COUNT} histories")


if __name__ == "__main__":
    harness.run_case(check_behavior, "node 2 has every chunk of node 1")
