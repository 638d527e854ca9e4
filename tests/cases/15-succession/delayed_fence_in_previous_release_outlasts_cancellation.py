"""A fence request that waits in a paused member of release 0.3.0 stops the cluster after the switch was canceled.

Input: three members of release 0.3.0, and a standby and commands of the current one. One follower is paused just as "standby promote" sends it a fence
that it accepts. The operator interrupts the command, and "standby cancel" succeeds. The follower then resumes. CASE_CONTROL=1 kills it instead.
The case needs LEDGERKV_TEST_RELEASE_0_3_0_BINARY.
Expected: the cluster keeps committing after the cancellation.
Actual: the follower executes the old request, which has no base_version, and the cluster is fenced."""
import os
import sys

import harness
from delayed_fence_outlasts_cancellation import check_behavior


def start_previous_cluster(node_count: int, *init_flags: str) -> harness.Cluster:
    current_binary, previous_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_RELEASE_0_3_0_BINARY")
    harness.require_setup(previous_binary, "LEDGERKV_TEST_RELEASE_0_3_0_BINARY names release 0.3.0", None)
    sys.argv[1] = str(previous_binary)
    cluster = harness.start_cluster(node_count, *init_flags)
    sys.argv[1] = current_binary
    return cluster


harness.run_case(lambda: check_behavior(start_previous_cluster, lambda request: b"base_version" not in request), "a write commits after the cancellation")
