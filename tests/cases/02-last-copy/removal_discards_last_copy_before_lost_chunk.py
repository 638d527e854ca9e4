"""An intact chunk that precedes a lost one is never copied by a repair, and a removal discards its last copy.

Input: three nodes without an archive. One chunk is gone from every node, and an earlier one that it partly authenticates has an inverted byte on nodes 1 and 2. "member remove 3" follows.
Expected: nodes 1 and 2 copy the earlier chunk from node 3, or the removal is refused (docs/internals/recovery.md#old-chunks).
Actual: node 3 cannot authenticate the whole file, so it neither sends it for a repair nor counts it as a copy. The removal is accepted.
CASE_CONTROL=1 deletes no chunk."""
import re
import time

import harness
from transient_read_error_makes_replacement_skip_chunks import IS_CONTROL, list_chunk_paths, start_cluster_with_history


def check_behavior():
    cluster = start_cluster_with_history(3)
    cluster.stop_nodes()
    paths = {node_id: list_chunk_paths(cluster, node_id) for node_id in cluster.node_ids}
    # The Merkle path of version 1025 needs version 1152, and that of version 1024 does not.
    earlier_index, lost_index = (sum(int(path.stem.split("-")[1]) < version for path in paths[3]) for version in (1025, 1152))
    for node_id in (1, 2):
        harness.invert_byte(paths[node_id][earlier_index], 30000)
    for path in [] if IS_CONTROL else [paths[node_id][lost_index] for node_id in cluster.node_ids]:
        path.unlink()
    keys = [key.decode() for key in re.findall(rb"padding/\d+/\d{5}", paths[3][earlier_index].read_bytes())]
    cluster.start_all_nodes()
    time.sleep(10)

    def count_readable_keys(node_id):
        return sum(cluster.send_request(node_id, "GET", "/v1/history/" + key)[0] == 200 for key in keys)

    counts = [count_readable_keys(node_id) for node_id in cluster.node_ids]
    result = cluster.run_client("member", "remove", 3, check=False)
    passed = "change_refused" in result.stderr or harness.wait_until(lambda: count_readable_keys(1) >= counts[2], 10)
    return passed, (f"the nodes returned {counts} of {len(keys)} histories, member remove has {harness.format_result(result)}, "
                    f"and node 1 then returns {count_readable_keys(1)}")


harness.run_case(check_behavior, "the earlier chunk stays in the cluster")
