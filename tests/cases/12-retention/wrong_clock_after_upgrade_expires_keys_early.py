#!/usr/bin/env python3
"""Soon after the upgrade from release 0.3.0, a wrong clock and a restart remove every key under retention.

Input: three nodes of release 0.3.0 have a policy of 30 days, and a new key. They are upgraded node by node, with correct clocks. All nodes then
restart with clocks that are a year ahead, and commit one write. The key stays, as it should. They restart again with correct clocks.
CASE_CONTROL=1 starts with this release, so that the ledger has time evidence. The case needs LEDGERKV_TEST_RELEASE_0_3_0_BINARY, and Linux on x86-64.
Expected: "No error of any wall clock makes a key expire early."
Actual: the key is removed at an age of a few seconds. The first evidence is due an hour after the upgrade, and until then a starting node
takes the ages from the record times, including those that this release wrote."""
import os
import sys
import time

from harness import require_setup, run_case, start_cluster, wait_until

sys.path.insert(0, "tests/cases/01-store")
from slow_clock_backdates_records_clock import set_clock_offset


def check_behavior():
    current_binary, previous_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_RELEASE_0_3_0_BINARY")
    require_setup(previous_binary, "LEDGERKV_TEST_RELEASE_0_3_0_BINARY names release 0.3.0", None)
    sys.argv[1] = current_binary if os.environ.get("CASE_CONTROL") == "1" else previous_binary
    cluster = start_cluster(3, "--insecure")
    cluster.run_client("retention", "set", "event/", "30d", "--confirm", "event/")
    has_no_backlog = wait_until(lambda: not cluster.send_request(1, "GET", "/v1/retention")[1]["policies"][0]["has_backlog"], 20)
    require_setup(has_no_backlog, "the backlog of an empty prefix ends within 20 s", "has_backlog is true")
    cluster.put_value("event/1", "handoff")
    put_time = time.monotonic()
    sys.argv[1] = current_binary
    for node_id in cluster.node_ids:
        cluster.stop_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_ready(*cluster.node_ids)
    time.sleep(3)
    for offset_seconds in (365 * 86400, 0):
        require_setup(cluster.get_value("event/1"), "the key exists before the restart", None)
        cluster.stop_nodes()
        for node_id in cluster.node_ids:
            cluster.start_nodes(node_id)
            set_clock_offset(cluster.processes[node_id].pid, offset_seconds)
        cluster.require_ready(*cluster.node_ids)
        cluster.put_value("other", "1")
        time.sleep(2)
    is_absent = wait_until(lambda: cluster.get_value("event/1") is None, 5)
    return not is_absent, f"the key is {'absent' if is_absent else 'present'} at an age of {time.monotonic() - put_time:.1f} s"


run_case(check_behavior, "the key stays for 30 days")
