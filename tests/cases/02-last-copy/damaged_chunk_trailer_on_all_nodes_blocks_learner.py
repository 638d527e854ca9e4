"""Without an archive, a node that copies the ledger waits at a chunk whose trailer is damaged on every node.

Input: three nodes without an archive. Two old chunks have an inverted byte in their trailer on every node. A learner is added.
CASE_CONTROL=1 inverts a byte in their middle instead. This is outside the fault model.
Expected: the learner is promoted, as it is if every node has lost those chunks.
Actual: it repeats its request for the first of them, and is never promoted."""
import os

import harness
from lost_chunk_blocks_learner_without_archive import start_cluster_with_lost_chunks

IS_CONTROL = os.environ.pop("CASE_CONTROL", "") == "1"  # With that variable, start_cluster_with_lost_chunks would damage nothing.


def check_behavior() -> tuple[bool, str]:
    cluster, _ = start_cluster_with_lost_chunks(lambda path: harness.invert_byte(path, path.stat().st_size // 2 if IS_CONTROL else path.stat().st_size - 1))
    cluster.run_client("member", "add", "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(4))
    cluster.start_nodes(4)
    result = cluster.run_client("member", "list", "--wait=25s", check=False)
    harness.require_setup("catching up from peers" in cluster.read_log(4), "node 4 copies files", cluster.read_diagnostics(4)[-400:])
    return result.returncode == 0, f"member list --wait=25s has exit status {result.returncode}; {cluster.read_diagnostics(4)[-600:]}"


harness.run_case(check_behavior, "node 4 is promoted within 25 s")
