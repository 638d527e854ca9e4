#!/usr/bin/python3
"""A standby whose wall clock is behind reports a lag of 0 while it lacks confirmed writes.

Input: The wall clock of a standby is 60 s behind. The standby is paused while the cluster confirms a write and then dies. 8 s after that write the
standby's status is read. CASE_CONTROL=1 leaves the clock correct. The case needs Linux on x86-64.

Expected: lag_seconds is an upper bound on the age of the oldest write that the node lacks (STANDBY-3), so at least 8.

Actual: The status, the metric and "standby status" give 0.
"""
import os
import signal
import sys
import time

import harness

sys.path.insert(0, "tests/cases/01-store")
from slow_clock_backdates_records_clock import set_clock_offset

OUTAGE_SECONDS = 8


def check_behavior():
    cluster = harness.start_cluster(1, "--insecure")
    standby = harness.Cluster(1, "--insecure")
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    standby.start_all_nodes()
    set_clock_offset(standby.processes[1].pid, 0 if os.environ.get("CASE_CONTROL") else -60)
    cluster.wait_until_signed()
    time.sleep(1)
    standby.processes[1].send_signal(signal.SIGSTOP)
    missing_version = harness.parse_version(cluster.put_value("missing", "1"))
    cluster.kill_nodes()
    standby.processes[1].send_signal(signal.SIGCONT)
    time.sleep(OUTAGE_SECONDS)
    status = standby.get_status()
    harness.require_setup(harness.parse_version(status["committed"]) < missing_version, f"a standby that lacks version {missing_version}", status)
    table = harness.run_command("standby", "status", standby.config_directory, check=False).stdout
    lag_seconds = status["standby"]["lag_seconds"]
    return lag_seconds >= OUTAGE_SECONDS, f"lag_seconds={lag_seconds} ready={status['ready']}; standby status prints {' '.join(table.split())}"


harness.run_case(check_behavior, f"a lag of at least {OUTAGE_SECONDS} s")
