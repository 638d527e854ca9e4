#!/usr/bin/env python3
"""A jump of the wall clock while no node runs must remove no key early, and must not discard the age that the key had.

Input: one node with a policy of 20 s on event/. A key is put, and the node is killed 12 s later. It starts with its clock a day ahead.
CASE_CONTROL=1 leaves the clock correct. The case needs Linux on x86-64.
Expected: the key stays for 20 s after its put, the status has an alarm meanwhile, and the key is absent within 18 s of the restart.
Release 0.3.0 removes it at the restart."""
import os
import sys
import time

from harness import require_setup, run_case, start_cluster, wait_until

sys.path.insert(0, "tests/cases/01-store")
from slow_clock_backdates_records_clock import set_clock_offset

DURATION_SECONDS = 20


def check_behavior():
    is_control = os.environ.get("CASE_CONTROL") == "1"
    cluster = start_cluster(1, "--insecure")
    cluster.run_client("retention", "set", "event/", f"{DURATION_SECONDS}s", "--confirm", "event/")
    put_time = time.monotonic()
    cluster.put_value("event/1", "handoff")
    time.sleep(12)
    cluster.kill_nodes(1)
    cluster.start_nodes(1)
    set_clock_offset(cluster.processes[1].pid, 0 if is_control else 86400)
    cluster.require_ready(1)
    restart_time, alarms = time.monotonic(), set()
    require_setup(restart_time - put_time < DURATION_SECONDS - 3, "a restart within 5 s", restart_time - put_time)

    def is_key_absent():
        alarms.update(alarm for alarm in cluster.get_status().get("alarms", []) if "event/" in alarm)
        return cluster.send_request(1, "GET", "/v1/kv/event/1")[0] == 404

    is_removed = wait_until(is_key_absent, 18, 0.2)
    age_seconds = time.monotonic() - put_time
    passed = is_removed and age_seconds >= DURATION_SECONDS and (is_control or bool(alarms))
    return passed, f"the key is {'absent' if is_removed else 'present'} at an age of {age_seconds:.1f} s, after the alarms {sorted(alarms)}"


run_case(check_behavior, f"the key stays for {DURATION_SECONDS} s, with an alarm, and is then removed")
