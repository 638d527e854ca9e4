"""After a reboot of all nodes, one unreadable WAL segment on one node keeps the whole cluster from serving.

Input: five nodes restart as after a power loss. Each read of one WAL segment of node 5 fails with EIO. The script needs strace.
Expected: one damaged disk of five is within the fault model, and four peers have the data, so node 5 replaces the file
after 4 s (docs/internals/recovery.md, "Disk errors") and the cluster serves.
Actual: node 5 answers no recovery query until a peer is ready, and no peer is ready until node 5 has answered.
--control or CASE_CONTROL=1 overwrites the same segment with invalid bytes instead."""
import os
import shutil
import subprocess
import sys

import harness

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]


def start_with_read_errors(cluster, node_id, path, host):
    """Starts node_id under strace, which fails each read of path with EIO."""
    command = ["strace", "-D", "-qq", "-f", "-o", os.devnull, f"--trace-path={path}", "-e", "trace=read,pread64,preadv2",
               "-e", "inject=read,pread64,preadv2:error=EIO", os.path.abspath(sys.argv[1]), "serve",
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
    path = next(path for path in cluster.get_data_directory(5).glob("wal/*.segment") if b"value-in-the-segment" in path.read_bytes())
    cluster.start_nodes(1, 2, 3, 4, host="b")
    if IS_CONTROL:
        path.write_bytes(b"\xa5" * path.stat().st_size)
        cluster.start_nodes(5, host="b")
    else:
        start_with_read_errors(cluster, 5, path, "b")
    if harness.wait_until(lambda: cluster.send_request(1, "PUT", "/v1/kv/last?timeout=2s", b"1")[0] == 200, 40, 0.5):
        return True, "a write commits"
    reasons = {node_id: cluster.get_status(node_id).get("detail") for node_id in (1, 5)}
    return False, f"no write commits in 40 s; exit status of node 5: {cluster.processes[5].poll()}; status: {reasons}"


harness.run_case(check_behavior, "the cluster accepts a write")
