"""The replacement of a node that no member can reach for 30 s discards the last intact file of a chunk.

Input: three nodes with an archive. Only node 3 retains the first chunk, whose archived copy has an inverted byte.
Node 3 loses all its links, and "member replace 3" follows. The links return once that has ended, or after 45 s.
Expected: a replacement gives up a copy of a chunk "only after other copies were read and authenticated" (docs/reference/guarantees.md).
Actual: the leader takes node 3 for lost and removes it. No member returns the first write.
CASE_CONTROL=1 blocks no link."""
import itertools

import harness
from rebuild_ignores_cut_off_holder import IS_CONTROL, start_cluster_with_holders


def check_behavior():
    cluster, links, first_id = start_cluster_with_holders(3, (3,))
    cluster.run_client("member", "replace", 3, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(4))
    cluster.node_ids.append(4)
    if not IS_CONTROL:
        links.allow_only(*itertools.combinations((1, 2, 4), 2))
    links.start_nodes(4)
    result = harness.run_command("member", "list", "--wait=45s", *cluster.get_endpoint_flags(2), check=False)
    links.allow_only(*itertools.combinations(cluster.node_ids, 2))
    harness.run_command("member", "list", "--wait=20s", *cluster.get_endpoint_flags(2))
    harness.wait_until(lambda: not cluster.get_status(4).get("alarms"), 5)
    statuses = [cluster.send_request(node_id, "GET", f"/v1/kv/container?as_of={first_id}&timeout=2s")[0] for node_id in (1, 2, 4)]
    return 200 in statuses, f"member list --wait has {harness.format_result(result)}; the read as of {first_id} has the statuses {statuses}"


harness.run_case(check_behavior, "a member returns the first write")
