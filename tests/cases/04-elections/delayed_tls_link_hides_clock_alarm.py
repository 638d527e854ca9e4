"""A node whose clock is 30 s ahead raises no alarm while its TLS links have a lasting delay.

Input: three nodes with TLS. The delay of one follower's links rises to 2.2 s in each direction, and its clock then jumps 30 s ahead. It remains a ready follower.
Expected: it reports a clock alarm (docs/internals/architecture.md#record-times).
Actual: no request for a peer's Date header confirms the offset, so the alarm never appears.
CASE_CONTROL=1 uses a delay of 1 s. The binary is unchanged; the case needs Linux on x86-64."""
import os
import pathlib
import sys
import time

import harness
from full_disk_with_longest_log_blocks_elections_links import PeerLinks

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "01-store"))
from slow_clock_backdates_records_clock import set_clock_offset

DELAY_SECONDS = 1 if os.environ.get("CASE_CONTROL") else 2.2


def check_behavior():
    cluster = harness.Cluster(3)
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    cluster.run_client("member", "transfer-leader", "1")
    for step_index in range(1, 21):
        for peer_id in (1, 2):
            links.delay_seconds[peer_id, 3] = links.delay_seconds[3, peer_id] = DELAY_SECONDS * step_index / 20
        time.sleep(0.3)
    time.sleep(2)
    set_clock_offset(cluster.processes[3].pid, 30)
    time.sleep(15)
    alarms = harness.wait_until(lambda: [alarm for alarm in cluster.get_status(3).get("alarms") or [] if "clock" in alarm], 30, 0.5)
    harness.require_setup(cluster.get_status(3).get("leader_id") == 1, "node 3 follows node 1", cluster.get_status(3))
    return bool(alarms), f"the clock alarms are {alarms}"


harness.run_case(check_behavior, "a clock alarm on node 3")
