"""Input: three nodes without an archive. Two old chunks are gone from every node. The disk of node 3 is then wiped.
Expected: node 3 gets every chunk that its peers have, since "a chunk that no member has blocks neither a rebuild nor a removal".
Actual: its copy of the old chunks stops at the newer lost one for ever, so the earlier chunks have one copy fewer.
CASE_CONTROL=1 deletes no chunk."""
import shutil

import harness
from lost_chunk_blocks_learner_without_archive import start_cluster_with_lost_chunks


def list_chunk_names(cluster, node_id):
    return {path.name for path in cluster.get_data_directory(node_id).glob("ledger/*.chunk")}


def check_rebuild():
    cluster, _ = start_cluster_with_lost_chunks()
    expected_names = list_chunk_names(cluster, 1)
    cluster.stop_nodes(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_nodes(3, host="b")
    is_complete = harness.wait_until(lambda: expected_names <= list_chunk_names(cluster, 3), 30) and cluster.wait_until_ready(3)
    return is_complete, f"node 3 lacks {len(expected_names - list_chunk_names(cluster, 3))} chunks, and has the alarms {cluster.get_status(3).get('alarms')}"


if __name__ == "__main__":
    harness.run_case(check_rebuild, "node 3 has its peers' chunks within 30 s, and is ready")
