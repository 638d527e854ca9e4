"""While one node of three is down, an unreadable table of another is never replaced, and no write commits.

Input: three nodes. Nodes 2 and 3 are killed. Node 2 restarts, and each read of one of its tables fails with EIO. The script needs strace.
Expected: node 1 has the data, so node 2 rebuilds its store after 4 s (docs/internals/recovery.md, "Disk errors"), and the two nodes accept writes.
Actual: node 2 neither votes nor rebuilds. It waits for a ready peer, and node 1 is not ready without its vote.
--control or CASE_CONTROL=1 overwrites the same table with invalid bytes instead."""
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
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=50")
    cluster.import_rows("row", 120)
    cluster.wait_until_signed()
    has_snapshots = harness.wait_until(lambda: len(list(cluster.get_data_directory(2).glob("snapshots/*.manifest"))) >= 2, 10)
    harness.require_setup(has_snapshots, "two snapshots on node 2", "fewer")
    cluster.kill_nodes(2, 3)
    path = max(cluster.get_data_directory(2).glob("store/*.sst"))
    if IS_CONTROL:
        path.write_bytes(b"\xa5" * path.stat().st_size)
        cluster.start_nodes(2)
    else:
        # strace selects by path. The link keeps the errors with this file, since a rebuilt table may get its name.
        failing_path = path.rename(cluster.get_node_directory(2) / "failing.sst").resolve()
        path.symlink_to(failing_path)
        start_with_read_errors(cluster, 2, failing_path, "a")
    if harness.wait_until(lambda: cluster.send_request(1, "PUT", "/v1/kv/last?timeout=2s", b"1")[0] == 200, 40, 0.5):
        return True, "a write commits"
    reasons = {node_id: cluster.get_status(node_id).get("detail") for node_id in (1, 2)}
    return False, f"no write commits in 40 s; exit status of node 2: {cluster.processes[2].poll()}; status: {reasons}"


harness.run_case(check_behavior, "nodes 1 and 2 accept a write")
