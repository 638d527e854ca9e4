#!/usr/bin/env python3
"""After a brief jump of the wall clocks past the expiry of the nodes' certificates, the members refuse each other although all clocks are right again.

Input: three nodes with the certificates of a plain init, which are valid for five years. Their wall clocks jump ten years ahead, and are
corrected after 5 s. With CASE_CONTROL=1 they jump one year, which stays within the validity. The case needs Linux on x86-64.
Expected: the cluster commits within 20 s of the correction. Jumps of any wall clocks are in the fault model (docs/reference/guarantees.md).
Actual: no write commits. Each node refuses every peer because its certificate "expired ... by the time of the voters' majority"."""
import os
import sys
import time

import harness

sys.path.insert(0, "tests/cases/01-store")
from slow_clock_backdates_records_clock import set_clock_offset

YEAR_SECONDS = 365 * 86400


def check_behavior():
    cluster = harness.start_cluster(3)
    cluster.put_value("before", "1")
    time.sleep(2)
    for node_id in cluster.node_ids:
        set_clock_offset(cluster.processes[node_id].pid, YEAR_SECONDS * (1 if os.environ.get("CASE_CONTROL") == "1" else 10))
    time.sleep(5)
    for node_id in cluster.node_ids:
        set_clock_offset(cluster.processes[node_id].pid, 0)
    start_time, statuses = time.monotonic(), {}

    def commit_write():
        for node_id in cluster.node_ids:
            statuses[node_id] = cluster.send_request(node_id, "POST", "/v1/transactions?timeout=1s", {"writes": [{"key": "after", "value": "1"}]})[0]
        return set(statuses.values()) == {200}

    has_committed = harness.wait_until(commit_write, 20, 0.5)
    refusals = [line for node_id in cluster.node_ids for line in cluster.read_log(node_id).splitlines() if "voters' majority" in line]
    return has_committed, f"statuses {statuses} after {time.monotonic() - start_time:.0f} s; last refusal: {refusals[-1][-250:] if refusals else None}"


harness.run_case(check_behavior, "a write commits through each node within 20 s after the clocks are right again")
