"""A short outage of all disk reads ends the process, although a node must wait until its files are readable again.

Input: three nodes. For about 8 s every file read of node 3 fails with EIO, as during an outage of its volume. The files are intact.
A client reads a history on node 3. In the second half, node 2 restarts as after a reboot and queries its peers. The script needs strace.
Expected: node 3 stops serving, and resumes by itself after the outage (docs/internals/recovery.md, "Disk errors").
Actual: node 3 exits with status 1 and "answer a rejoining peer ... input/output error", often before node 2 restarts.
CASE_CONTROL=1 leaves the WAL readable."""
import os
import shutil
import subprocess
import time

import harness


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", "none")
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=20")
    for index in range(50):
        cluster.put_value(f"row/{index}", "v" * 3000)
    time.sleep(2)
    process, data_directory = cluster.processes[3], cluster.get_data_directory(3)
    directory_names = ["store", "ledger"] + ([] if os.environ.get("CASE_CONTROL") else ["wal"])
    path_flags = [f"--trace-path={path}" for name in directory_names for path in (data_directory / name).iterdir()]
    tracer = harness.start_process(["strace", "-qq", "-f", "-o", os.devnull, "-p", process.pid, *path_flags, "-e", "trace=pread64,preadv2",
                                    "-e", "inject=pread64,preadv2:error=EIO"], stderr=subprocess.DEVNULL)

    def has_found_error():
        for index in range(0, 50, 7):
            cluster.send_request(3, "GET", f"/v1/history/row/{index}?timeout=1s")
        return "input/output error" in cluster.read_log(3) and (process.poll() is not None or "a file is unreadable" in cluster.read_log(3))

    harness.require_setup(harness.wait_until(has_found_error, 15), "node 3 meets a read error", cluster.read_diagnostics(3)[-300:])
    time.sleep(2)
    has_exited_early = process.poll() is not None
    cluster.kill_nodes(2)
    cluster.start_nodes(2, host="b")
    time.sleep(4)
    tracer.terminate()
    tracer.wait()
    if process.poll() is not None:
        last_line = cluster.read_log(3).strip().rpartition("\n")[2]
        return False, (f"node 3 exits with status {process.returncode} {'before' if has_exited_early else 'after'} the restart of node 2, "
                       f"with {last_line!r}; the other nodes are ready: {cluster.wait_until_ready(1, 2, timeout=10)}")
    is_ready = cluster.wait_until_ready(1, 2, 3, timeout=30)
    return is_ready, f"node 3 keeps running; all nodes are ready: {is_ready}"


harness.run_case(check_behavior, "node 3 keeps running and resumes after the read errors")
