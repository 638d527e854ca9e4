"""Two nodes that have both copied the start of a chunk that is damaged on every other member wait for each other.

Input: three nodes without an archive. Two old chunks have an inverted byte on every node. Two learners are added and started.
CASE_CONTROL=1 adds the second learner after the promotion of the first.
Expected: both copy the damaged files, and are promoted.
Actual: each waits for the other's possibly intact file, which a node does not offer during its own copy."""
import os

import harness
from lost_chunk_blocks_learner_without_archive import start_cluster_with_lost_chunks

IS_CONTROL = os.environ.pop("CASE_CONTROL", "") == "1"  # With that variable, start_cluster_with_lost_chunks would damage nothing.


def check_behavior() -> tuple[bool, str]:
    cluster, _ = start_cluster_with_lost_chunks(lambda path: harness.invert_byte(path, path.stat().st_size * 3 // 4))
    for added_ids in [(4,), (5,)] if IS_CONTROL else [(4, 5)]:
        for node_id in added_ids:
            cluster.run_client("member", "add", "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(node_id))
        cluster.start_nodes(*added_ids)
        result = cluster.run_client("member", "list", "--wait=25s", check=False)
    return result.returncode == 0, f"member list --wait=25s has exit status {result.returncode}; {cluster.read_diagnostics(4)[-500:]}"


harness.run_case(check_behavior, "both learners are promoted within 25 s")
