#!/usr/bin/env python3
"""Rolling restarts discard the ages of keys, although a majority runs all the time, so no key expires.

Input: three nodes with a policy of 10 s. A key is put. For 30 s the nodes then restart in turn with SIGTERM, each after the previous one is ready.
Each process lives for less than the interval of the time evidence, which is 5 s here, and an hour for a policy of 128 hours or more.
CASE_CONTROL=1 restarts no node.
Expected: ages "survive elections, restarts, rebuilds", so the key is absent within 30 s.
Actual: the key is still present, since no leader has written the time evidence. Release 0.3.0 removes it after 10 s."""
import itertools
import os
import time

from harness import require_setup, run_case, start_cluster, wait_until

DURATION_SECONDS = 10


def check_behavior():
    cluster = start_cluster(3, "--insecure")
    cluster.run_client("retention", "set", "event/", f"{DURATION_SECONDS}s", "--confirm", "event/")
    has_no_backlog = wait_until(lambda: not cluster.send_request(1, "GET", "/v1/retention")[1]["policies"][0]["has_backlog"], 20)
    require_setup(has_no_backlog, "the backlog of an empty prefix ends within 20 s", "has_backlog is true")
    cluster.put_value("event/1", "handoff")
    put_time = time.monotonic()
    for step_count, node_id in enumerate(itertools.cycle(cluster.node_ids), 1):
        step_time = time.monotonic()
        if os.environ.get("CASE_CONTROL") != "1":
            cluster.stop_nodes(node_id)
            cluster.start_nodes(node_id)
            cluster.require_ready(*cluster.node_ids)
        time.sleep(max(step_time + 1 - time.monotonic(), 0))
        is_absent, age_seconds = cluster.get_value("event/1") is None, time.monotonic() - put_time
        if is_absent or age_seconds > 3 * DURATION_SECONDS:
            return is_absent, f"the key is {'absent' if is_absent else 'present'} at an age of {age_seconds:.1f} s, after {step_count} steps"


run_case(check_behavior, f"the key is absent within {3 * DURATION_SECONDS} s")
