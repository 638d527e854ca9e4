"""After a period of slow syncs has ended, a paused leader is replaced five to ten times later than documented.

Input: three nodes. strace delays each sync by 8 s for 45 s, as overloaded shared storage does, while a client writes. The syncs
then become fast again, a write commits at once, and the cluster is idle for 20 s. The leader is then paused.
Expected: a write commits within 4 s. The timeout of an idle cluster with fast commits is 1.25 s (docs/internals/failure-detection.md#timeouts).
Actual: the commit latency of the past period still sets the timeout, and no write commits for 6 s or more.

With CASE_CONTROL=1 no sync is delayed. The case needs strace.
"""
import os
import re
import shutil
import signal
import subprocess
import time

import harness

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def delay_syncs(process_id):
    tracer = harness.start_process(["strace", "-f", "-qq", "-o", os.devnull, "-p", process_id, "-e", "trace=fsync,fdatasync",
                                    "-e", "inject=fsync,fdatasync:delay_enter=8000ms"], stderr=subprocess.DEVNULL)

    def is_traced():
        with open(f"/proc/{process_id}/status") as status:
            return f"TracerPid:\t{tracer.pid}\n" in status.read()

    harness.require_setup(harness.wait_until(is_traced, 10), "strace attaches", f"exit status {tracer.poll()}")
    return tracer


def measure_write(cluster, node_ids, limit_seconds):
    """Retries a write on node_ids in turn, and returns the seconds until it commits or limit_seconds pass."""
    start_time, attempt_count = time.monotonic(), 0
    while time.monotonic() - start_time < limit_seconds:
        attempt_count += 1
        if cluster.send_request(node_ids[attempt_count % len(node_ids)], "PUT", "/v1/kv/key?timeout=2s", b"value")[0] == 200:
            break
        time.sleep(0.1)
    return time.monotonic() - start_time


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace is installed", "it is not in PATH")
    cluster = harness.start_cluster(3, "--insecure")
    cluster.wait_until_signed()
    time.sleep(3)
    if not IS_CONTROL:
        tracers = [delay_syncs(process.pid) for process in cluster.processes.values()]
        measure_write(cluster, cluster.node_ids, 45)
        for tracer in tracers:
            tracer.terminate()
            tracer.wait()
    harness.require_setup(measure_write(cluster, cluster.node_ids, 10) < 10, "a write commits with fast syncs", "none within 10 s")
    time.sleep(20)
    leader_id = cluster.get_status()["leader_id"]
    follower_ids = [node_id for node_id in cluster.node_ids if node_id != leader_id]
    metrics = cluster.send_request(follower_ids[0], "GET", "/metrics")[1]["text"]
    timeout_seconds = float(re.search(r"^ledgerkv_leader_timeout_seconds\S* (\S+)", metrics, re.MULTILINE)[1])
    cluster.processes[leader_id].send_signal(signal.SIGSTOP)
    elapsed_seconds = measure_write(cluster, follower_ids, 25)
    return elapsed_seconds < 4, f"writes stop for {elapsed_seconds:.1f} s; ledgerkv_leader_timeout_seconds was {timeout_seconds:.2f}"


harness.run_case(check_behavior, "a write commits within 4 s after the pause of the leader")
