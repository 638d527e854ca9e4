"""Two clock errors that never overlap move all later record times ahead, if a lasting link delay exceeds the time between them.

Input: three nodes. The link from node 2 to leader 1 delays by 4 s. The clock of node 2 is 45 days ahead, and is corrected.
Then the leader's clock has that error for 4 s. The case needs Linux on x86-64.
Expected: two of the three clocks are right at all times, so record times stay right (docs/reference/guarantees.md#fault-model).
Actual: the delayed readings of node 2 and the leader's clock form a majority. Records stay 45 days ahead after all clocks are right.
--control or CASE_CONTROL=1 omits the delay."""
import time

import harness
from record_time_helpers import FUTURE_OFFSET_SECONDS, IS_CONTROL, start_cluster

DELAY_SECONDS = 4


def check_behavior():
    cluster = start_cluster(3)
    cluster.set_clock_offset(2, FUTURE_OFFSET_SECONDS)
    for step_index in range(1, 21):
        cluster.link_delays[2, 1] = 0 if IS_CONTROL else DELAY_SECONDS * step_index / 20
        time.sleep(0.25)
    time.sleep(1)
    cluster.set_clock_offset(2, 0)
    time.sleep(0.05)
    cluster.set_clock_offset(1, FUTURE_OFFSET_SECONDS)
    deadline = time.monotonic() + DELAY_SECONDS
    while time.monotonic() < deadline:
        cluster.send_request(1, "PUT", "/v1/kv/row?timeout=1s", "1")
        time.sleep(0.05)
    cluster.set_clock_offset(1, 0)
    time.sleep(2)
    offset = cluster.measure_record_offset()
    return offset <= 0.25, f"with three right clocks, a new record is {offset:.0f} s ahead"


harness.run_case(check_behavior, "clock errors that never overlap move no record time ahead")
