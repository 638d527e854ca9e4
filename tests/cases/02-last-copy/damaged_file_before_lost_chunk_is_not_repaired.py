"""A damaged file stays unrepaired if its authentication needs a chunk that every node has lost.

Input: three nodes without an archive. One chunk is gone from every node, and an earlier one that it partly authenticates has an inverted byte on node 1.
Expected: node 1 gets the intact file of a peer (docs/reference/guarantees.md#storage-faults).
Actual: a peer sends only a chunk that it authenticates as a whole, so node 1 keeps the damaged file and its alarm.
CASE_CONTROL=1 deletes no chunk."""
import harness
from transient_read_error_makes_replacement_skip_chunks import IS_CONTROL, list_chunk_paths, start_cluster_with_history


def check_behavior():
    cluster = start_cluster_with_history(3)
    cluster.stop_nodes()
    paths = {node_id: list_chunk_paths(cluster, node_id) for node_id in cluster.node_ids}
    # The Merkle path of version 1025 needs version 1152, and that of version 1024 does not.
    earlier_index, lost_index = (sum(int(path.stem.split("-")[1]) < version for path in paths[3]) for version in (1025, 1152))
    damaged_path = paths[1][earlier_index]
    expected_content = damaged_path.read_bytes()
    harness.invert_byte(damaged_path, damaged_path.read_bytes().index(b"v" * 700))
    for path in [] if IS_CONTROL else [paths[node_id][lost_index] for node_id in cluster.node_ids]:
        path.unlink()
    cluster.start_all_nodes()
    for index in range(130):
        cluster.send_request(1, "GET", f"/v1/history/padding/7/{index:05}?timeout=1s")
    is_reported = harness.wait_until(lambda: damaged_path.name in cluster.read_log(1), 20)
    harness.require_setup(is_reported, "node 1 finds the damage", cluster.read_diagnostics(1)[-400:])
    is_repaired = harness.wait_until(lambda: damaged_path.read_bytes() == expected_content, 15)
    return is_repaired, f"node 1 has the alarms {cluster.get_status().get('alarms')}"


harness.run_case(check_behavior, "node 1 has the intact file within 15 s")
