"""A leader takes a follower's slow disk for saturated links, and repeatedly refuses writes for an election that no follower can win.

Input: three nodes with fast links. One follower is down, and strace delays each sync of the other by 1.3 s. 20 clients write
values of 2 kB with a timeout of 10 s.
Expected: a majority is connected, so every write commits after one or two of those syncs, as before the check for saturated links.
Actual: about every 20 s the leader logs "saturated links", and both nodes answer 503 for several seconds. The leader stays the same.

With CASE_CONTROL=1 the values have 100 bytes, so the backlog stays below 16 KiB. The case needs strace.
"""
import collections
import os
import shutil
import subprocess
import threading
import time

import harness

VALUE_BYTES = 100 if os.environ.get("CASE_CONTROL") == "1" else 2000


def delay_syncs(process_id):
    tracer = harness.start_process(["strace", "-f", "-qq", "-o", os.devnull, "-p", process_id, "-e", "trace=fsync,fdatasync",
                                    "-e", "inject=fsync,fdatasync:delay_enter=1300ms"], stderr=subprocess.DEVNULL)

    def is_traced():
        with open(f"/proc/{process_id}/status") as status:
            return f"TracerPid:\t{tracer.pid}\n" in status.read()

    harness.require_setup(harness.wait_until(is_traced, 10), "strace attaches", f"exit status {tracer.poll()}")


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace is installed", "it is not in PATH")
    cluster = harness.start_cluster(3, "--insecure")
    cluster.wait_until_signed()
    leader_id = cluster.get_status()["leader_id"]
    stopped_id, slow_id = (node_id for node_id in cluster.node_ids if node_id != leader_id)
    cluster.kill_nodes(stopped_id)
    statuses, stop_event = [], threading.Event()

    def write_values(client_index):
        node_id = (leader_id, slow_id)[client_index % 2]
        while not stop_event.wait(0.1):
            statuses.append(cluster.send_request(node_id, "PUT", f"/v1/kv/{client_index}?timeout=10s", os.urandom(VALUE_BYTES))[0])

    for client_index in range(20):
        threading.Thread(target=write_values, args=(client_index,), daemon=True).start()
    time.sleep(3)
    harness.require_setup(cluster.get_status(leader_id).get("leader_id") == leader_id, f"node {leader_id} leads", cluster.get_status(leader_id))
    delay_syncs(cluster.processes[slow_id].pid)
    time.sleep(4)
    statuses.clear()
    time.sleep(36)
    stop_event.set()
    status_counts = dict(collections.Counter(statuses))
    request_count = cluster.read_log(leader_id).count('msg="asking the followers for an election"')
    return set(status_counts) == {200}, f"the counts of the statuses are {status_counts}, and the leader asked for {request_count} elections"


harness.run_case(check_behavior, "every write gets status 200")
