"""While a voter is silent, a restarted leader takes the record times from one slow clock.

Input: three nodes crash. After 8 s nodes 1 and 2 restart, node 2 with a clock that is 5 s slow. The case needs Linux on x86-64.
Expected: two of the three clocks are right, so record times stay right (docs/guarantees.md#fault-model).
Actual: the leader takes the earliest clock that is not behind the newest record, and backdates each write by 5 s.
--control or CASE_CONTROL=1 also restarts node 3."""
import time

import harness
from record_time_helpers import IS_CONTROL, start_cluster


def check_behavior():
    cluster = start_cluster(3)
    cluster.kill_nodes()
    time.sleep(8)
    cluster.start_nodes(2, offset_seconds=-5)
    cluster.start_nodes(*(1, 3) if IS_CONTROL else (1,))
    cluster.require_ready(*cluster.processes)
    time.sleep(4)
    offset = cluster.measure_record_offset()
    return offset > -0.25, f"a record's time is {abs(offset):.2f} s before its request"


harness.run_case(check_behavior, "one slow clock backdates no record")
