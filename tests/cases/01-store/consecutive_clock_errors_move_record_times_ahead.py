"""Two clock errors that never overlap move all later record times ahead, if the second begins within a second of the first's end.

Input: three nodes. The clock of node 2 is 45 days ahead, and is corrected. Then the leader's clock has that error for one write. The case needs Linux on x86-64.
Expected: two of the three clocks are right at all times, so record times stay right (docs/reference/guarantees.md#fault-model).
Actual: the last reading of node 2 and the leader's clock form a majority. Records stay 45 days ahead after all clocks are right.
--control or CASE_CONTROL=1 waits 2 s between the two errors."""
import time

import harness
from record_time_helpers import FUTURE_OFFSET_SECONDS, IS_CONTROL, start_cluster


def check_behavior():
    cluster = start_cluster(3)
    # A heartbeat between the two errors replaces the wrong reading, so one round may not suffice.
    for round_number in range(1, 6):
        cluster.set_clock_offset(2, FUTURE_OFFSET_SECONDS)
        time.sleep(3)
        cluster.set_clock_offset(2, 0)
        time.sleep(2 if IS_CONTROL else 0.05)
        cluster.set_clock_offset(1, FUTURE_OFFSET_SECONDS)
        cluster.put_value("row", "1")
        cluster.set_clock_offset(1, 0)
        time.sleep(3)
        if (offset := cluster.measure_record_offset()) > 0.25:
            return False, f"after round {round_number}, with three right clocks, a new record is {offset:.0f} s ahead"
    return True, "record times are right after 5 rounds"


harness.run_case(check_behavior, "clock errors that never overlap move no record time ahead")
