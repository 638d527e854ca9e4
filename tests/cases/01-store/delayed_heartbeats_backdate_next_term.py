"""A restarted node that has received only delayed heartbeats backdates records by that delay when it leads beside a silent voter.

Input: three nodes. Node 2 restarts while the link from leader 1 delays by 800 ms. Nodes 3 and 1 crash. Node 3 restarts with a clock that is
an hour slow, and node 2 is elected. No remaining link has a delay. The case needs Linux on x86-64.
Expected: two of the three clocks are right, so record times stay right (docs/reference/guarantees.md#fault-model).
Actual: node 2 continues the delayed time, and backdates each write by 800 ms.
--control or CASE_CONTROL=1 omits the delay."""
import time

import harness
from record_time_helpers import IS_CONTROL, start_cluster


def check_behavior():
    cluster = start_cluster(3)
    cluster.kill_nodes(2)
    cluster.link_delays[1, 2] = 0 if IS_CONTROL else 0.8
    cluster.start_nodes(2)
    cluster.require_ready(2)
    time.sleep(5)
    # The longer log makes node 2 the winner of the next election.
    cluster.require_leader(1)
    cluster.kill_nodes(3)
    cluster.send_request(1, "PUT", "/v1/kv/row?timeout=1s", "1")
    time.sleep(1)
    cluster.kill_nodes(1)
    cluster.start_nodes(3, offset_seconds=-3600)
    cluster.require_leader(2)
    time.sleep(8)
    offset = cluster.measure_record_offset(2)
    return offset > -0.25, f"a record's time is {abs(offset):.2f} s before its request"


harness.run_case(check_behavior, "one slow clock and an earlier delay backdate no record")
