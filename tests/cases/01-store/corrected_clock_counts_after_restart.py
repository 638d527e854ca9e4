"""On a restarted leader, two clock errors that never overlap move all later record times ahead.

Input: three nodes, whose processes crash. Node 2 restarts with a clock that is 45 days ahead, and node 1 is elected. After 15 idle seconds
that clock is corrected. 6 s later node 3 restarts with the same error, which is corrected after one write. The case needs Linux on x86-64.
Expected: two of the three clocks are right at all times, so record times stay right (docs/reference/guarantees.md#fault-model).
Actual: a leader without an agreed time uses a peer's highest reading, which it keeps for 25 to 50 heartbeats. The corrected clock still counts as wrong.
Records stay 45 days ahead after all clocks are right.
--control or CASE_CONTROL=1 waits 30 s between the two errors."""
import datetime
import os
import sys
import time

import harness
from slow_clock_backdates_records_clock import set_clock_offset

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]
CLOCK_OFFSET_SECONDS = 45 * 86400
IDLE_SECONDS = 15
ERROR_GAP_SECONDS = 30 if IS_CONTROL else 6


def measure_record_lead(cluster):
    """Commits a write, and returns the seconds by which its time is ahead of the true time."""
    cluster.put_value("probe", "1")
    status, content = cluster.send_request(1, "GET", "/v1/history/probe?limit=1")
    harness.require_setup(status == 200, "status 200 for a history", f"{status} {content}")
    return datetime.datetime.fromisoformat(content["items"][0]["time"]).timestamp() - time.time()


def start_with_future_clock(cluster, node_id):
    cluster.start_nodes(node_id)
    set_clock_offset(cluster.processes[node_id].pid, CLOCK_OFFSET_SECONDS)


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure")
    cluster.run_client("member", "transfer-leader", "1")
    cluster.wait_until_signed()
    # The longest log makes node 1 the winner of the next election.
    cluster.kill_nodes(2)
    cluster.put_value("row", "1")
    cluster.kill_nodes()

    start_with_future_clock(cluster, 2)
    cluster.start_nodes(1)
    cluster.require_ready(1, 2)
    time.sleep(IDLE_SECONDS)
    lead_before = measure_record_lead(cluster)
    harness.require_setup(cluster.get_status(1)["role"] == "leader" and abs(lead_before) < 2, "leader 1 gives right times", lead_before)
    set_clock_offset(cluster.processes[2].pid, 0)
    time.sleep(ERROR_GAP_SECONDS)

    start_with_future_clock(cluster, 3)
    cluster.require_ready(3)
    time.sleep(1)
    cluster.put_value("row", "2")
    set_clock_offset(cluster.processes[3].pid, 0)
    time.sleep(5)
    lead_after = measure_record_lead(cluster)
    return lead_after < 2, f"with three right clocks, a new record is {lead_after:.0f} s ahead; alarms of node 1: {cluster.get_status(1).get('alarms')}"


harness.run_case(check_behavior, "clock errors that never overlap move no record time ahead")
