"""A transient error in the listing of ledger/ makes two nodes discard the only intact copies of a chunk.

Input: one sealed chunk of node 3 has an inverted byte. Nodes 1 and 2 restart, and their listings of ledger/ fail with EIO for 10 s, as during
an outage of shared storage. Their files are intact. They then restart without any error.
Expected: node 3 repairs its chunk from a peer, and every node answers the history of a key in it (docs/reference/guarantees.md#storage-faults).
Actual: nodes 1 and 2 replace ledger/ with an empty directory, and never read ledger.unreadable-TIME/ again. No node serves that chunk.
The case needs strace. CASE_CONTROL=1 leaves out the listing errors."""
import os
import shutil
import signal
import subprocess
import sys
import time

import harness

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def kill_tracer(tracer):
    if tracer.poll() is None:
        os.killpg(tracer.pid, signal.SIGKILL)
    tracer.wait()


def start_node_with_errors(cluster, node_id, path, system_calls):
    """Starts node_id under strace, which fails system_calls on path with EIO unless IS_CONTROL is set."""
    injection_flags = [] if IS_CONTROL else [f"--inject={system_calls}:error=EIO"]
    command = ["strace", "-qq", "-f", "--seccomp-bpf", "-o", os.devnull, "-P", path, f"--trace={system_calls}", *injection_flags, os.path.abspath(sys.argv[1]),
               "serve", "--config", cluster.get_node_directory(node_id) / "config.toml", "--data-dir", cluster.get_data_directory(node_id),
               "--runtime-dir", cluster.get_runtime_directory(node_id)]
    with open(cluster.get_log_path(node_id), "ab") as log_file:
        tracer = harness.start_process(command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file, start_new_session=True)
    harness._cleanup_stack.callback(kill_tracer, tracer)
    return tracer


def run_listing_outage(cluster, *node_ids):
    """Restarts node_ids with failing listings of ledger/, and after 10 s again without them."""
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster.kill_nodes(*node_ids)
    tracers = [start_node_with_errors(cluster, node_id, (cluster.get_data_directory(node_id) / "ledger").resolve(), "getdents64") for node_id in node_ids]
    time.sleep(10)
    for tracer in tracers:
        kill_tracer(tracer)
    time.sleep(0.5)
    cluster.start_nodes(*node_ids)


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=500", "--chunk-size=1MiB")
    cluster.import_rows("rows", 6600, 1000)
    cluster.wait_until_signed()
    time.sleep(2)
    chunk_path = sorted(cluster.get_data_directory(3).glob("ledger/*.chunk"))[1]
    harness.invert_byte(chunk_path, chunk_path.read_bytes().index(b"rows/01500"))
    run_listing_outage(cluster, 1, 2)

    def get_statuses(path):
        return [cluster.send_request(node_id, "GET", path, timeout=2)[0] for node_id in cluster.node_ids]

    is_repaired = harness.wait_until(lambda: get_statuses("/v1/history/rows/01500") == [200] * 3, 25)
    copies = [str(path.relative_to(cluster.config_directory).parent) for path in cluster.config_directory.glob(f"node-[12]/data/*/{chunk_path.name}")]
    return is_repaired, (f"the history has the statuses {get_statuses('/v1/history/rows/01500')}, /readyz has {get_statuses('/readyz')}, the intact copies are in {copies}, "
                         f"and node 1 answers {str(cluster.send_request(1, 'GET', '/readyz')[1])[:500]}")


if __name__ == "__main__":
    harness.run_case(check_behavior, "every node answers the history within 25 s")
