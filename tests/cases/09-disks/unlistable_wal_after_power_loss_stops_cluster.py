"""After a reboot of all nodes, a WAL directory that cannot be listed on one node keeps the whole cluster from serving.

Input: five nodes restart as after a power loss. Each getdents64 of the WAL directory of node 5 fails with EUCLEAN, which XFS returns
for a damaged directory block. The script needs strace.
Expected: one damaged disk of five is within the fault model, so node 5 answers recovery queries, and the cluster serves.
Actual: the error of "readdirent" counts as a failed write, so node 5 exits at each start, and no peer becomes ready.
CASE_CONTROL=1 deletes the same directory instead."""
import os
import shutil
import subprocess
import sys

import harness

IS_CONTROL = bool(os.environ.get("CASE_CONTROL"))


def start_with_listing_errors(cluster, node_id, path, host):
    """Starts node_id under strace, which fails each listing of path with EUCLEAN."""
    command = ["strace", "-D", "-qq", "-f", "-o", os.devnull, f"--trace-path={path}", "-e", "trace=getdents64",
               "-e", "inject=getdents64:error=EUCLEAN", os.path.abspath(sys.argv[1]), "serve",
               "--config", cluster.get_node_directory(node_id) / "config.toml", "--data-dir", cluster.get_data_directory(node_id),
               "--runtime-dir", cluster.get_runtime_directory(node_id, host)]
    with open(cluster.get_log_path(node_id), "ab") as log_file:
        cluster.processes[node_id] = harness.start_process(command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", "none")
    cluster = harness.start_cluster(5, "--insecure")
    cluster.put_value("row", "value-in-the-segment")
    cluster.wait_until_signed()
    cluster.kill_nodes()
    path = cluster.get_data_directory(5) / "wal"
    cluster.start_nodes(1, 2, 3, 4, host="b")
    if IS_CONTROL:
        shutil.rmtree(path)
        cluster.start_nodes(5, host="b")
    else:
        start_with_listing_errors(cluster, 5, path, "b")
    if harness.wait_until(lambda: cluster.send_request(1, "PUT", "/v1/kv/last?timeout=2s", b"1")[0] == 200, 40, 0.5):
        return True, "a write commits"
    reasons = {node_id: cluster.get_status(node_id).get("detail") for node_id in (1, 5)}
    return False, f"no write commits in 40 s; exit status of node 5: {cluster.processes[5].poll()}; status: {reasons}"


harness.run_case(check_behavior, "the cluster accepts a write")
