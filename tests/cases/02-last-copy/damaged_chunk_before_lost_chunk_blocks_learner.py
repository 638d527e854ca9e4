"""Input: three nodes without an archive. An old chunk has an inverted byte on every node, and the next one is gone from every node. "member replace 3" follows.
Expected: the replacement completes, and node 4 has every file of node 3, since a node "copies one as it is" and "leaves a gap" (docs/internals/recovery.md).
Actual: node 4 needs the header of the lost chunk to continue after the damaged one, and retries for ever.
CASE_CONTROL=1 deletes the chunk after the next one instead."""
import os
import time

import harness


def read_chunks(cluster, node_id):
    return {path.name: path.read_bytes() for path in sorted((cluster.get_data_directory(node_id) / "ledger").glob("*.chunk"))}


def check_replacement():
    cluster = harness.start_cluster(3, "--insecure", "--chunk-size=64KiB", "--snapshot-interval=50")
    for batch_number in range(25):
        cluster.import_rows(f"padding/{batch_number}", 100, 1000)
    cluster.wait_until_signed()
    time.sleep(8)  # An idle cluster trims its WAL, so that a new node copies files.
    cluster.stop_nodes()
    for node_id in cluster.node_ids:
        paths = sorted((cluster.get_data_directory(node_id) / "ledger").glob("*.chunk"))
        harness.invert_byte(paths[9], paths[9].stat().st_size // 2)
        paths[11 if os.environ.get("CASE_CONTROL") else 10].unlink()
    expected_chunks = read_chunks(cluster, 3)
    cluster.start_all_nodes()
    cluster.run_client("member", "replace", 3, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(4))
    cluster.start_nodes(4)
    result = cluster.run_client("member", "list", "--wait=30s", check=False)
    harness.require_setup("catching up from peers" in cluster.read_log(4), "node 4 copies files", cluster.read_diagnostics(4)[-400:])
    if result.returncode != 0 or not cluster.wait_until_ready(1, 4):
        return False, f"member list --wait=30s has {harness.format_result(result)}; {cluster.read_diagnostics(4)[-300:]}"
    actual_chunks = read_chunks(cluster, 4)
    differing_names = [name for name, content in expected_chunks.items() if actual_chunks.get(name) != content]
    return not differing_names, f"node 4 is a ready voter, and these files of node 3 differ or are missing: {differing_names}"


harness.run_case(check_replacement, "node 4 replaces node 3 within 30 s, and has its files")
