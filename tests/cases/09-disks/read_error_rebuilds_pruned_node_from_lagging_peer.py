"""A temporary read error makes a pruned node replace its intact store with a lagging peer's, after which it cannot serve.

Input: three nodes with an archive. Node 3 misses 3,000 rows, of which nodes 1 and 2 prune the first chunks. Their WALs still begin at the
first entry. Node 1 is killed and stays down, and node 3 returns. For 12 s, each read of node 2's store/MANIFEST fails with EIO. The script needs strace.
Expected: nodes 2 and 3 serve every row once the file is readable.
Actual: node 2 rebuilds from node 3's store, which precedes its pruned version, and deletes its own store and snapshots. Both wait for node 1.
CASE_CONTROL=1 ends the read errors before node 3 returns."""
import os
import shutil
import subprocess
import sys
import time

from harness import create_directory, require_setup, run_case, start_cluster, start_process, wait_until

IS_CONTROL = bool(os.environ.get("CASE_CONTROL"))


def start_with_read_errors(cluster, node_id, path):
    """Starts node_id, and returns the tracer that fails each read of path until it is terminated."""
    command = ["sh", "-c", 'read line; exec "$@"', "sh", os.path.abspath(sys.argv[1]), "serve", "--config", cluster.get_node_directory(node_id) / "config.toml",
               "--data-dir", cluster.get_data_directory(node_id), "--runtime-dir", cluster.get_runtime_directory(node_id)]
    with open(cluster.get_log_path(node_id), "ab") as log_file:
        process = cluster.processes[node_id] = start_process(command, stdin=subprocess.PIPE, stdout=log_file, stderr=log_file)
    tracer = start_process(["strace", "-qq", "-f", "-o", os.devnull, "-p", process.pid, f"--trace-path={path}", "-e", "trace=read,pread64,preadv2",
                            "-e", "inject=read,pread64,preadv2:error=EIO"])
    require_setup(wait_until(lambda: f"TracerPid:\t{tracer.pid}\n" in open(f"/proc/{process.pid}/status").read(), 10), "strace attaches", "a timeout")
    process.stdin.close()
    return tracer


def check_behavior():
    require_setup(shutil.which("strace"), "strace in PATH", "none")
    cluster = start_cluster(3, "--insecure", "--snapshot-interval=50", "--chunk-size=4KiB", "--archive", create_directory("archive"), "--local-retention=8KiB")
    cluster.import_rows("early", 120, 10)
    cluster.wait_until_signed()
    cluster.stop_nodes(3)
    cluster.import_rows("cargo", 3000, 10)
    cluster.wait_until_signed()
    require_setup(wait_until(lambda: cluster.get_status(2)["archive"]["pruned_version"] > 500, 30), "node 2 prunes version 500", cluster.get_status(2))
    cluster.kill_nodes()
    tracer = start_with_read_errors(cluster, 2, cluster.get_data_directory(2) / "store/MANIFEST")
    require_setup(wait_until(lambda: "a file is unreadable" in cluster.read_log(2), 10), "node 2 meets a read error", cluster.read_diagnostics(2)[-300:])
    if not IS_CONTROL:
        cluster.start_nodes(3)
    time.sleep(12)
    tracer.terminate()
    tracer.wait()
    if IS_CONTROL:
        cluster.start_nodes(3)
    if not cluster.wait_until_ready(2, 3, timeout=35):
        return False, f"35 s after the errors have ended, node 2 answers {cluster.send_request(2, 'GET', '/readyz')[1]}"
    statuses = {cluster.send_request(2, "GET", f"/v1/kv/cargo/{index:05}")[0] for index in range(0, 3000, 100)}
    return statuses == {200}, f"the reads have the statuses {statuses}"


run_case(check_behavior, "nodes 2 and 3 serve every row")
