"""A node of release 0.2.0 accepts a removal that discards the last intact file of a chunk.

Input: three nodes with an archive, of which node 1 still runs 0.2.0. Node 2 leads. Only node 3 retains the first chunk, whose archived copy has an inverted byte.
Node 1 gets "member remove 3".
Expected: the removal is refused (docs/operations/membership.md#refusals).
Actual with 0.2.0-dev, which is now refused: node 3 is removed, and no member returns the first write.
The case needs LEDGERKV_TEST_PREVIOUS_BINARY. CASE_CONTROL=1 upgrades node 1 too."""
import os
import sys

import harness
from rebuild_ignores_cut_off_holder import IS_CONTROL, start_cluster_with_holders


def start_mixed_cluster(upgraded_ids, leader_id):
    """Returns the cluster and the first write's ID of start_cluster_with_holders. The nodes outside upgraded_ids run 0.2.0."""
    current_binary, sys.argv[1] = sys.argv[1], os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY")
    harness.require_setup(sys.argv[1], "LEDGERKV_TEST_PREVIOUS_BINARY", "it is unset")
    cluster, _, first_id = start_cluster_with_holders(3, (3,))
    sys.argv[1] = current_binary
    for node_id in upgraded_ids:
        cluster.stop_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_ready(*cluster.node_ids)
    is_leader = harness.wait_until(lambda: cluster.run_client("member", "transfer-leader", leader_id, check=False).returncode == 0, 20)
    harness.require_setup(is_leader, f"node {leader_id} leads", cluster.get_status())
    return cluster, first_id


def check_behavior():
    cluster, first_id = start_mixed_cluster((1, 2, 3) if IS_CONTROL else (2, 3), leader_id=2)
    result = harness.run_command("member", "remove", 3, *cluster.get_endpoint_flags(1), check=False)
    member_ids = (1, 2, 3) if result.returncode else (1, 2)
    statuses = {node_id: cluster.send_request(node_id, "GET", f"/v1/kv/container?as_of={first_id}&timeout=2s")[0] for node_id in member_ids}
    return 200 in statuses.values(), f"member remove has {harness.format_result(result)}, and the read as of {first_id} has the statuses {statuses}"


if __name__ == "__main__":
    harness.run_case(check_behavior, "a member returns the first write")
