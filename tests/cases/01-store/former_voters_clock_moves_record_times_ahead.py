"""A node that starts with an empty disk takes its time from the voters of the ledger's first membership.

Input: a cluster that grew from one voter to three. The clock of node 1 is a day ahead. Node 2 restarts with an empty disk, and leads once it is ready.
With --control the wrong clock is that of node 3, which is not in the first membership. The case needs Linux on x86-64.
Expected: two of three clocks are right, so every record's time is at most 250 ms ahead.
Actual: node 2 measures the time before it has applied the membership changes, and keeps that interval for 10 s. All later records are a day ahead."""
import shutil
import time

import harness
from record_time_helpers import IS_CONTROL, DelayedCluster


def check_behavior() -> tuple[bool, str]:
    cluster = DelayedCluster(1)
    cluster.start_all_nodes()
    for node_id in (2, 3):
        harness.run_command("member", "add", "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(node_id))
        cluster.node_ids.append(node_id)
        cluster.route_flags[node_id] = []
        cluster.start_nodes(node_id)
        cluster.require_ready(node_id)
        harness.run_command("member", "list", "--cluster-dir", cluster.config_directory, "--wait", "20s")
    cluster.wait_until_signed()
    cluster.set_clock_offset(3 if IS_CONTROL else 1, 86400)
    time.sleep(2)
    offset_before = cluster.measure_record_offset()
    harness.require_setup(abs(offset_before) <= 0.25, "a right record time before the restart", offset_before)

    cluster.kill_nodes(2)
    shutil.rmtree(cluster.get_data_directory(2))
    cluster.start_nodes(2)
    cluster.require_ready(2)
    alarms = cluster.get_status(2).get("alarms")
    cluster.transfer_leadership(2)
    offset = cluster.measure_record_offset(2)
    return abs(offset) <= 0.25, f"the record is {offset:.3f} s from its request, and node 2 had the alarms {alarms}"


harness.run_case(check_behavior, "one wrong clock of three does not move record times")
