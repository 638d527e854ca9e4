"""Without an archive, a chunk that every node has lost stops a new node while its peers run release 0.2.0.

Input: three nodes of release 0.2.0 without an archive. One old chunk is gone from every node. A learner of the current release is added.
CASE_CONTROL=1 upgrades the three nodes first. This is outside the fault model. The case needs LEDGERKV_TEST_PREVIOUS_BINARY.
Expected: the learner skips that chunk, and is promoted.
Actual: its peers do not send the header of the next chunk, so it waits."""
import os
import sys
import time

import harness


def check_behavior() -> tuple[bool, str]:
    current_binary, previous_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY")
    harness.require_setup(previous_binary, "LEDGERKV_TEST_PREVIOUS_BINARY names release 0.2.0", None)
    sys.argv[1] = str(previous_binary)
    cluster = harness.start_cluster(3, "--insecure", "--chunk-size=64KiB", "--snapshot-interval=50")
    for batch_number in range(40):
        cluster.import_rows(f"padding/{batch_number}", 100, 1000)
    cluster.wait_until_signed()
    time.sleep(8)  # An idle cluster trims its WAL, so that a new node copies files.
    cluster.stop_nodes()
    for node_id in cluster.node_ids:
        sorted(cluster.get_data_directory(node_id).glob("ledger/*.chunk"))[5].unlink()
    if os.environ.get("CASE_CONTROL") == "1":
        sys.argv[1] = current_binary
    cluster.start_all_nodes()
    cluster.run_client("member", "add", "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(4))
    sys.argv[1] = current_binary
    cluster.start_nodes(4)
    is_ready = cluster.wait_until_ready(4, timeout=25)
    harness.require_setup("catching up from peers" in cluster.read_log(4), "node 4 copies files", cluster.read_diagnostics(4)[-400:])
    return is_ready, f"node 4 has the diagnostics {cluster.read_diagnostics(4)[-500:]}"


harness.run_case(check_behavior, "node 4 is ready within 25 s")
