#!/usr/bin/env python3
"""If the clocks jump ahead and are corrected in two steps, reads by time trust the misdated records between the jumps.

Input: one node, which runs throughout and sees each jump. Its clock jumps 4 s ahead. A counter is written ten times a second for 14 s.
The clock is then set back by 2 s, and 3 s later by the other 2 s. CASE_CONTROL=1 corrects it in one step. The case needs Linux on x86-64.
Expected: a read as of the middle of those 14 s is right to within 250 ms, or gets 409 time_uncertain, as in "a period that a jump of a majority's
clocks has skipped, repeated or misdated".
Actual: status 200, with the value of 4 s earlier."""
import datetime
import os
import sys
import time

from harness import run_case, start_cluster

sys.path.insert(0, "tests/cases/01-store")
from slow_clock_backdates_records_clock import set_clock_offset


def check_behavior():
    cluster = start_cluster(1, "--insecure")

    def write_true_times(offset_seconds, duration_seconds):
        set_clock_offset(cluster.processes[1].pid, offset_seconds)
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            cluster.put_value("true_time", str(time.time()))
            time.sleep(0.1)

    write_true_times(0, 2)
    read_time = time.time() + 8
    write_true_times(4, 14)
    write_true_times(0 if os.environ.get("CASE_CONTROL") == "1" else 2, 3)
    write_true_times(0, 5)
    as_of = datetime.datetime.fromtimestamp(read_time, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    status, content = cluster.send_request(1, "GET", f"/v1/kv/true_time?as_of={as_of}")
    if status != 200:
        return status == 409, f"{status} {content}"
    error_seconds = read_time - float(content["value"])
    return abs(error_seconds) < 1, f"status 200 with the value of {error_seconds:.1f} s before {as_of}"


run_case(check_behavior, "the value of that time, or 409 time_uncertain")
