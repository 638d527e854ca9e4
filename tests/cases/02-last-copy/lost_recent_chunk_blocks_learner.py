"""Input: three nodes without an archive. The eighth newest sealed chunk, which follows the base of the snapshot files, is gone from every node. "member replace 3" follows.
Expected: the replacement completes, since a node whose disk was empty "skips a chunk that no peer has" (docs/internals/recovery.md).
Actual: node 4 installs the base before it reaches that chunk. Its store then has a root, so it skips nothing, and retries the copy of frames.
CASE_CONTROL=1 deletes the sixth oldest chunk instead."""
import os
import time

import harness


def check_replacement():
    cluster = harness.start_cluster(3, "--insecure", "--chunk-size=64KiB", "--snapshot-interval=50")
    for batch_number in range(41):
        cluster.import_rows(f"padding/{batch_number}", 100, 1000)
    cluster.wait_until_signed()
    time.sleep(8)  # An idle cluster trims its WAL, so that a new node copies files.
    cluster.stop_nodes()
    for node_id in cluster.node_ids:
        sorted((cluster.get_data_directory(node_id) / "ledger").glob("*.chunk"))[5 if os.environ.get("CASE_CONTROL") else -8].unlink()
    cluster.start_all_nodes()
    cluster.run_client("member", "replace", 3, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(4))
    cluster.start_nodes(4)
    result = cluster.run_client("member", "list", "--wait=30s", check=False)
    harness.require_setup("catching up from peers" in cluster.read_log(4), "node 4 copies files", cluster.read_diagnostics(4)[-400:])
    if result.returncode != 0 or not cluster.wait_until_ready(1, 4):
        return False, f"member list --wait=30s has {harness.format_result(result)}; {cluster.read_diagnostics(4)[-300:]}"
    return True, "node 4 is a ready voter"


harness.run_case(check_replacement, "node 4 replaces node 3 within 30 s")
