"""A replacement that is cut off from the replaced node ends its copy without the last intact file of a chunk.

Input: as in removal_discards_last_copy_of_cut_off_member, only node 3 has the first chunk intact. "member replace 3" follows,
and the link between nodes 3 and 4 is blocked.
Expected: "a replaced node also stays until its replacement has the old chunks" (docs/operations/membership.md), since it is ready and connected to the leader.
Actual: after 30 s node 4 takes node 3 for a lost disk. Node 3 is removed, and no member returns the first write.
CASE_CONTROL=1 blocks no link."""
import itertools
import time

import harness
from removal_discards_last_copy_of_cut_off_member import IS_CONTROL, PeerLinks, start_cluster_with_last_copy


def check_behavior():
    cluster, first_id = start_cluster_with_last_copy()
    time.sleep(8)  # An idle cluster trims its WAL, so that a new node copies files.
    cluster.run_client("member", "replace", 3, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(4))
    cluster.node_ids.append(4)
    links = PeerLinks(cluster)
    if not IS_CONTROL:
        links.allow_only(*(pair for pair in itertools.combinations(cluster.node_ids, 2) if pair != (3, 4)))
    cluster.stop_nodes(3)
    links.start_nodes(3, 4)
    cluster.require_ready(3)
    result = harness.run_command("member", "list", "--wait=48s", *cluster.get_endpoint_flags(2), check=False)
    statuses = [cluster.send_request(node_id, "GET", f"/v1/kv/container?as_of={first_id}&timeout=2s")[0] for node_id in (3, 4)]
    return 200 in statuses, f"member list --wait has {harness.format_result(result)}, and the read as of {first_id} has on nodes 3 and 4 the statuses {statuses}"


harness.run_case(check_behavior, "a member returns the first write")
