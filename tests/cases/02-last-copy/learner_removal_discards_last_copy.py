"""The removal of a learner discards the last intact file of a chunk.

Input: three nodes with an archive. Only node 3 retains the first chunk, whose archived copy has an inverted byte. Node 4 is added, and copies the chunk.
It loses its link to the leader before its promotion, and stops. A byte of node 3's file is inverted, and "member remove 4" follows.
Expected: the removal is refused, as it is for a voter (docs/internals/recovery.md#old-chunks), and node 4 supplies the chunk after its start.
Actual: the removal of a learner is not checked. No member returns the first write.
CASE_CONTROL=1 blocks no link, so that node 4 is a voter."""
import itertools

import harness
from rebuild_ignores_cut_off_holder import FIRST_VALUE, IS_CONTROL, PeerLinks, start_cluster_with_holders


def check_behavior():
    cluster, _, first_id = start_cluster_with_holders(3, (3,))
    cluster.run_client("member", "add", "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(4))
    cluster.node_ids.append(4)
    links = PeerLinks(cluster)  # These include routes to node 4.
    cluster.stop_nodes(2)
    links.start_nodes(2)
    cluster.require_ready(2)
    harness.require_setup(harness.wait_until(lambda: cluster.run_client("member", "transfer-leader", 2, check=False).returncode == 0, 20), "node 2 leads", None)
    links.bytes_per_second.update({(node_id, 4): 10_000_000 for node_id in (1, 2, 3)})
    links.start_nodes(4)
    if IS_CONTROL:
        cluster.run_client("member", "list", "--wait=20s")
    else:
        harness.require_setup(harness.wait_until(lambda: "catching up from peers" in cluster.read_log(4), 15, 0.005), "node 4 starts its copy", cluster.read_log(4))
        links.allow_only(*(pair for pair in itertools.combinations(cluster.node_ids, 2) if pair != (2, 4)))
    ledger_directory = cluster.get_data_directory(4) / "ledger"
    harness.require_setup(harness.wait_until(lambda: any(ledger_directory.glob(f"{1:020}-*.chunk")), 20), "node 4 has the first chunk", cluster.read_log(4))
    harness.wait_until(lambda: cluster.send_request(4, "GET", "/v1/status")[1].get("role") != "recovering", 2)
    cluster.stop_nodes(4)
    members = harness.run_command("member", "list", *cluster.get_endpoint_flags(2)).stdout
    harness.require_setup(("learner" in members) != IS_CONTROL, "node 4 is a learner unless CASE_CONTROL is set", members)
    path = min(cluster.get_data_directory(3).glob("ledger/*.chunk"))
    harness.invert_byte(path, path.read_bytes().index(FIRST_VALUE.encode()))
    result = harness.run_command("member", "remove", 4, *cluster.get_endpoint_flags(2), check=False)
    links.allow_only(*itertools.combinations(cluster.node_ids, 2))
    links.start_nodes(4)
    member_ids = (4, 3, 2, 1) if result.returncode else (3, 2, 1)
    is_returned = harness.wait_until(
        lambda: any(cluster.send_request(node_id, "GET", f"/v1/kv/container?as_of={first_id}&timeout=1s")[0] == 200 for node_id in member_ids), 15 if IS_CONTROL else 5)
    return is_returned, f"member remove has {harness.format_result(result)}; one of the members {member_ids} answers the read as of {first_id}: {is_returned}"


harness.run_case(check_behavior, "a member returns the first write")
