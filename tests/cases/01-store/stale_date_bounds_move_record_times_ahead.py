"""The corrected clock of a node of the previous release counts as wrong for a minute while its link is slow, so a later error moves all record times ahead.

Input: three nodes of 0.2.0, of which leader 1 and node 3 are upgraded. The clock of node 2 is 45 days ahead. The delay between nodes 1 and 2 rises to 1.1 s
in each direction, and that clock is corrected. 25 s later the leader's clock has the same error for 4 s. The case needs LEDGERKV_TEST_PREVIOUS_BINARY and Linux on x86-64.
Expected: two of the three clocks are right at all times, so record times stay right (docs/reference/guarantees.md#fault-model).
Actual: with release 0.1.0, the requests for the Date header timed out after 2 s, and each heartbeat response renewed the last bounds as a current reading.
Records stay 45 days ahead after all clocks are right.
--control or CASE_CONTROL=1 lets the delay rise to 0.5 s."""
import os
import sys
import time

import harness
from record_time_helpers import FUTURE_OFFSET_SECONDS, IS_CONTROL, DelayedCluster


def check_behavior():
    new_binary, old_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY")
    harness.require_setup(old_binary, "the path of release 0.2.0 in LEDGERKV_TEST_PREVIOUS_BINARY", old_binary)
    sys.argv[1] = old_binary
    cluster = DelayedCluster(3)
    cluster.start_all_nodes()
    cluster.wait_until_signed()
    sys.argv[1] = new_binary
    for node_id in (1, 3):
        cluster.stop_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_ready(*cluster.node_ids)
    cluster.transfer_leadership(1)
    cluster.set_clock_offset(2, FUTURE_OFFSET_SECONDS)
    for step_index in range(1, 21):
        cluster.link_delays[1, 2] = cluster.link_delays[2, 1] = (0.5 if IS_CONTROL else 1.1) * step_index / 20
        time.sleep(0.3)
    time.sleep(3)
    cluster.set_clock_offset(2, 0)
    time.sleep(25)
    offset = cluster.measure_record_offset()
    harness.require_setup(cluster.get_status(1)["role"] == "leader" and abs(offset) < 2, "leader 1 gives right times", offset)
    cluster.set_clock_offset(1, FUTURE_OFFSET_SECONDS)
    time.sleep(4)
    cluster.put_value("row", "1")
    cluster.set_clock_offset(1, 0)
    time.sleep(3)
    offset = cluster.measure_record_offset()
    return offset < 2, f"with three right clocks, a new record is {offset:.0f} s ahead"


harness.run_case(check_behavior, "clock errors that are 25 s apart move no record time ahead")
