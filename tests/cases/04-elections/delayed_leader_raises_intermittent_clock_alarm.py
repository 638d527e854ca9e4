"""Followers with right clocks raise an intermittent clock alarm while the leader's links are delayed.

Input: three idle nodes with the same clock. The delay of the leader's links rises to 1.3 s in each direction.
Expected: no clock alarm, since the offset does not exceed the round-trip time to the leader (docs/internals/architecture.md#record-times).
Actual: an idle follower sends a message every 500 ms, so the age of its oldest unacknowledged one falls below the round-trip time by more than the tolerance.
--control or CASE_CONTROL=1 uses a delay of 0.8 s."""
import os
import sys
import time

import harness
from full_disk_with_longest_log_blocks_elections_links import PeerLinks

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]
DELAY_SECONDS = 0.8 if IS_CONTROL else 1.3
SAMPLE_COUNT = 300


def check_behavior():
    cluster = harness.Cluster(3, "--insecure")
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    cluster.run_client("member", "transfer-leader", "1")
    cluster.put_value("container", "0")
    for step_index in range(1, 31):
        for peer_id in (2, 3):
            links.delay_seconds[1, peer_id] = links.delay_seconds[peer_id, 1] = DELAY_SECONDS * step_index / 30
        time.sleep(0.3)
    alarm_count = 0
    for _ in range(SAMPLE_COUNT):
        alarm_count += any("clock" in alarm for node_id in cluster.node_ids for alarm in cluster.get_status(node_id).get("alarms") or [])
        time.sleep(0.13)
    harness.require_setup(alarm_count or cluster.get_status()["role"] == "leader", "node 1 still leads", cluster.get_status())
    return alarm_count == 0, f"{alarm_count} of {SAMPLE_COUNT} samples have a clock alarm"


harness.run_case(check_behavior, "no clock alarm")
