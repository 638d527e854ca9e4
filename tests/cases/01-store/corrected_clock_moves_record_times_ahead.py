"""Two clocks that are ahead one after the other, never together, move record times ahead permanently.

Input: three nodes under a light write load. The clock of one follower is a day ahead for 1 s, and is corrected. After 2 s in which every
clock is right, the clock of the other follower is a day ahead for 1 s. A majority's clocks are right at every moment.
Expected: record times stay right.
Actual: every later record is dated a day ahead, also after a restart of all nodes, and a read as of the present shows an old value.
CASE_CONTROL=1 leaves 7 s between the two errors. The binary is unchanged; the case needs Linux on x86-64."""
import datetime
import os
import time

import harness
from slow_clock_backdates_records_clock import set_clock_offset

CLOCK_ERROR_SECONDS = 86400


def write_for(cluster, duration_seconds):
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        cluster.put_value("container", "old")
        time.sleep(0.05)


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure")
    cluster.wait_until_signed()
    leader_id = cluster.get_status()["leader_id"]
    for node_id in cluster.node_ids:
        if node_id != leader_id:
            set_clock_offset(cluster.processes[node_id].pid, CLOCK_ERROR_SECONDS)
            write_for(cluster, 1)
            set_clock_offset(cluster.processes[node_id].pid, 0)
            write_for(cluster, 7 if os.environ.get("CASE_CONTROL") else 2)
    cluster.stop_nodes()
    cluster.start_all_nodes()
    cluster.put_value("container", "new")
    time.sleep(1)
    present = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    value = cluster.send_request(1, "GET", f"/v1/kv/container?as_of={present}")[1].get("value")
    record_time = cluster.send_request(1, "GET", "/v1/history/container")[1]["items"][0]["time"]
    return value == "new", f"the last write, 1 s before {present}, is recorded at {record_time}; a read as of the former gives {value!r}"


harness.run_case(check_behavior, "record times stay right while at most one clock of three is wrong at a time")
