"""While voters are silent, each election lets a minority of wrong clocks add up to 250 ms more to the record times.

Input: five nodes, of which nodes 4 and 5 are down. Nodes 1 and 2 lead in turn, four times. Each leader's clock is 200 ms ahead of the previous leader's.
The case needs Linux on x86-64.
Expected: a minority of wrong clocks adds at most 250 ms (docs/internals/architecture.md#record-times).
Actual: heartbeats carry the leader's own clock if it is within 250 ms of the agreed time, and the next leader continues that as the agreed time.
--control or CASE_CONTROL=1 keeps nodes 4 and 5 running."""
import time

import harness
from record_time_helpers import IS_CONTROL, start_cluster

STEP_SECONDS = 0.2


def check_behavior():
    cluster = start_cluster(5)
    if not IS_CONTROL:
        cluster.kill_nodes(4, 5)
    offsets = []
    for step_number, leader_id in enumerate((1, 2, 1, 2), 1):
        cluster.set_clock_offset(leader_id, step_number * STEP_SECONDS)
        cluster.transfer_leadership(leader_id)
        time.sleep(3)
        offsets.append(round(cluster.measure_record_offset(), 2))
    return max(offsets) <= 0.25, f"the records are {offsets} s ahead"


harness.run_case(check_behavior, "two wrong clocks of five add at most 0.25 s")
