"""A follower that lacks processor time keeps its plain terminals, which fall behind without bound.

Input: three nodes. Each follower has a plain terminal with 20 arrivals a second and a timeout of 3 s, for 20 s. One follower is stopped for 700 ms
after every 10 ms, which stands for a host that withholds half of the time at the full rate. CASE_CONTROL=1 stops no node.
Expected: that follower refuses a request, so that its terminal moves, or the terminal commits at least half as many writes as the other.
Actual: every request gets 200 within the timeout, so the terminal stays, and commits a small part of its arrivals."""
import os
import signal
import threading
import time

import harness
from plain_terminals import run_terminals

ARRIVAL_COUNT, DURATION_SECONDS = 400, 20
STOPPED_SECONDS, RUNNING_SECONDS = 0.7, 0.01


def check_behavior() -> tuple[bool, str]:
    cluster, is_finished = harness.start_cluster(3, "--insecure"), threading.Event()
    cluster.wait_until_signed()
    slow_id, healthy_id = (node_id for node_id in cluster.node_ids if node_id != cluster.get_status()["leader_id"])

    def withhold_processor_time() -> None:
        while not is_finished.wait(RUNNING_SECONDS):
            cluster.processes[slow_id].send_signal(signal.SIGSTOP)
            time.sleep(STOPPED_SECONDS)
            cluster.processes[slow_id].send_signal(signal.SIGCONT)

    if os.environ.get("CASE_CONTROL") != "1":
        threading.Thread(target=withhold_processor_time, daemon=True).start()
    keys = {node_id: [f"container/{node_id}/{index}" for index in range(ARRIVAL_COUNT)] for node_id in (slow_id, healthy_id)}
    results = run_terminals(cluster, keys, DURATION_SECONDS)
    is_finished.set()
    slow, healthy = results[slow_id], results[healthy_id]
    harness.require_setup(healthy.commit_count >= ARRIVAL_COUNT / 2, "the other terminal commits half of its arrivals", healthy)
    return slow.move_count > 0 or slow.commit_count >= healthy.commit_count / 2, (
        f"of {ARRIVAL_COUNT} arrivals, the terminal of the slow follower commits {slow.commit_count} and moves {slow.move_count} times; the other commits {healthy.commit_count}")


harness.run_case(check_behavior, "the terminal of the slow follower moves, or commits half as many writes as the other")
