"""A voter of release 0.2.0 whose disk stalls while it hashes its state blocks a follower's catch-up, and all writes.

Input: that of voter_stalled_during_hash_blocks_catch_up, but node 2 runs 0.2.0.
Expected: node 3 uses its copy and votes, so nodes 1 and 3 commit.
Actual with 0.2.0-dev, which is now refused: node 2 answers that its hash is pending for as long as its disk stalls, and node 3 waits for it.
The case needs strace and LEDGERKV_TEST_PREVIOUS_BINARY. CASE_CONTROL=1 kills node 2 at the same point."""
import os
import sys

import harness
from stalled_voter_delays_each_delta import start_cluster
from voter_stalled_during_hash_blocks_catch_up import check_behavior


def start_mixed_cluster():
    current_binary, previous_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY")
    harness.require_setup(previous_binary, "the path of release 0.2.0 in LEDGERKV_TEST_PREVIOUS_BINARY", previous_binary)
    sys.argv[1] = previous_binary
    cluster = start_cluster()
    sys.argv[1] = current_binary
    for node_id in 1, 3:
        cluster.stop_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_ready(node_id)
    cluster.run_client("member", "transfer-leader", "1")
    return cluster


harness.run_case(lambda: check_behavior(start_mixed_cluster), "a write commits within 75 s of the fault")
