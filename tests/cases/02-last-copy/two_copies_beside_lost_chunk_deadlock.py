"""Two nodes that copy a ledger with a lost chunk wait for each other.

Input: three nodes without an archive have lost one chunk. Two learners are added and started.
Expected: both skip that chunk and are promoted, as in "To grow from three nodes to five, add two" (docs/operations/membership.md).
Actual: each needs the other's statement that it lacks the chunk, and a node answers no such query during its copy. A learner and a wiped voter do the same.
CASE_CONTROL=1 adds the second learner after the promotion of the first."""
import harness
from transient_read_error_makes_replacement_skip_chunks import IS_CONTROL, list_chunk_paths, start_cluster_with_history


def check_behavior():
    cluster = start_cluster_with_history(3)
    cluster.stop_nodes()
    for node_id in cluster.node_ids:
        list_chunk_paths(cluster, node_id)[3].unlink()
    cluster.start_all_nodes()
    for added_ids in [(4,), (5,)] if IS_CONTROL else [(4, 5)]:
        for node_id in added_ids:
            cluster.run_client("member", "add", "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(node_id))
        cluster.start_nodes(*added_ids)
        result = cluster.run_client("member", "list", "--wait=40s", check=False)
    return result.returncode == 0, f"member list --wait has {harness.format_result(result)}"


harness.run_case(check_behavior, "both learners are promoted")
