"""A replacement drops a whole chunk for one inverted byte.

Input: one node without an archive has one inverted byte in a record of a sealed chunk. It is moved with "member replace 1".
Expected: the cluster still returns the histories that it returned before, since a new node skips only "a chunk that no peer has" (docs/internals/recovery.md).
Actual: node 2 skips the file, and node 1 is removed. The intact records of that chunk, and the earlier ones that it authenticates, get 503.
CASE_CONTROL=1 inverts no byte."""
import harness
from transient_read_error_makes_replacement_skip_chunks import IS_CONTROL, count_histories, list_chunk_paths, start_cluster_with_history


def check_behavior():
    cluster = start_cluster_with_history(1)
    if not IS_CONTROL:
        harness.invert_byte(list_chunk_paths(cluster, 1)[8], 30000)
    expected_count = count_histories(cluster, 1)
    cluster.run_client("member", "replace", 1, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(2))
    cluster.node_ids.append(2)
    cluster.start_nodes(2)
    node_id = 2 if cluster.run_client("member", "list", "--wait=15s", check=False).returncode == 0 else 1
    cluster.require_ready(node_id)
    return (harness.wait_until(lambda: count_histories(cluster, node_id) >= expected_count, 10, 1),
            f"node {node_id} serves, and returns {count_histories(cluster, node_id)} of the {expected_count} histories")


harness.run_case(check_behavior, "a replacement keeps every readable history")
