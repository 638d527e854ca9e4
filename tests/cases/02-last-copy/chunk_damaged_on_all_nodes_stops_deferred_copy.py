"""Input: three nodes without an archive. Two old chunks have an inverted byte on every node. The disk of node 3 is then wiped.
Expected: node 3 gets every intact chunk of its peers.
Actual: its copy of the old chunks stops at the newer damaged one for ever, so the earlier chunks have one copy fewer.
CASE_CONTROL=1 damages no chunk."""
import shutil

import harness
from lost_chunk_blocks_learner_without_archive import start_cluster_with_lost_chunks
from lost_chunk_stops_deferred_copy import list_chunk_names


def check_rebuild():
    damaged_names = set()

    def damage_chunk(path):
        damaged_names.add(path.name)
        harness.invert_byte(path, path.stat().st_size // 2)

    cluster, _ = start_cluster_with_lost_chunks(damage_chunk)
    expected_names = list_chunk_names(cluster, 1) - damaged_names
    cluster.stop_nodes(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_nodes(3, host="b")
    is_complete = harness.wait_until(lambda: expected_names <= list_chunk_names(cluster, 3), 20)
    return is_complete, f"node 3 lacks {len(expected_names - list_chunk_names(cluster, 3))} intact chunks, and has the alarms {cluster.get_status(3).get('alarms')}"


harness.run_case(check_rebuild, "node 3 has its peers' intact chunks within 20 s")
