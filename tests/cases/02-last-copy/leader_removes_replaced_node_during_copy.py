"""A leader that is cut off from a replaced node removes it while the replacement is still copying from it.

Input: five nodes with an archive. Only node 3 retains the first chunk, whose archived copy has an inverted byte. "member replace 3" follows.
The link between node 3 and the leader is blocked, and node 3 sends 100 kB/s to its replacement.
Expected: a replacement gives up a copy of a chunk "only after other copies were read and authenticated" (docs/reference/guarantees.md), and a member
counts as a possible holder while "any member is connected to it" (docs/internals/recovery.md#old-chunks).
Actual: after 30 s the leader removes node 3, which is connected to all other members. No member returns the first write.
CASE_CONTROL=1 blocks no link."""
import itertools

import harness
from rebuild_ignores_cut_off_holder import IS_CONTROL, start_cluster_with_holders


def check_behavior():
    cluster, links, first_id = start_cluster_with_holders(5, (3,))
    cluster.run_client("member", "replace", 3, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(6))
    cluster.node_ids.append(6)
    if not IS_CONTROL:
        links.allow_only(*(pair for pair in itertools.combinations(cluster.node_ids, 2) if pair != (2, 3)))
    links.bytes_per_second[3, 6] = 100_000
    links.start_nodes(6)
    result = harness.run_command("member", "list", "--wait=45s", *cluster.get_endpoint_flags(2), check=False)
    alarms = cluster.get_status(6).get("alarms")
    links.bytes_per_second.clear()
    links.allow_only(*itertools.combinations(cluster.node_ids, 2))
    harness.run_command("member", "list", "--wait=20s", *cluster.get_endpoint_flags(2))
    harness.wait_until(lambda: not cluster.get_status(6).get("alarms"), 10)
    statuses = [cluster.send_request(node_id, "GET", f"/v1/kv/container?as_of={first_id}&timeout=2s")[0] for node_id in cluster.node_ids]
    return 200 in statuses, f"member list --wait has {harness.format_result(result)} while node 6 has the alarms {alarms}; the read as of {first_id} has the statuses {statuses}"


harness.run_case(check_behavior, "a member returns the first write")
