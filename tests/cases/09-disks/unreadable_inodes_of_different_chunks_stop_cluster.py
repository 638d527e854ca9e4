"""Nodes that each have an unreadable inode of a different chunk close their replicas, and wait for each other forever.

Input: on each of three nodes, each open, stat, link, unlink and rename of one sealed chunk fails with EIO. Each chunk has two intact copies.
Clients read those chunks at the same time.
Expected: a node "reopens its files between attempts", so its peers can repair (docs/internals/recovery.md#damaged-inodes-and-directories).
Actual: each node waits for an open peer before its first attempt. No node serves again.
The case needs strace, and depends on a race: each node must fetch its copy before its peers close. CASE_CONTROL=1 leaves out the errors."""
import concurrent.futures
import shutil
import time

import harness
from transient_listing_error_discards_last_chunk_copies import start_node_with_errors
from unreadable_inode_of_pruned_chunk_prevents_start import INODE_SYSTEM_CALLS


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=500", "--chunk-size=4MiB")
    cluster.import_rows("rows", 2600, 10000)
    cluster.wait_until_signed()
    cluster.stop_nodes()
    keys = {node_id: f"rows/{200 + 400 * node_id:05}" for node_id in cluster.node_ids}
    for node_id, key in keys.items():
        path = next(path for path in cluster.get_data_directory(node_id).glob("ledger/*.chunk") if key.encode() in path.read_bytes())
        start_node_with_errors(cluster, node_id, path, INODE_SYSTEM_CALLS)
    cluster.wait_until_ready(*cluster.node_ids, timeout=5)  # The scrub may find the chunks first.
    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(lambda node_id: cluster.send_request(node_id, "GET", f"/v1/history/{keys[node_id]}?timeout=2s"), keys))
    time.sleep(2)
    # strace matches the path, so its errors outlast a replacement of the directory, unlike those of an inode.
    passed = harness.wait_until(lambda: any(cluster.config_directory.glob("node-*/data/ledger.unreadable-*"))
                                or cluster.send_request(1, "PUT", "/v1/kv/container?timeout=1s", "held")[0] == 200, 30)
    return passed, f"the nodes report {[str(cluster.get_status(node_id).get('detail'))[:110] for node_id in cluster.node_ids]}"


harness.run_case(check_behavior, "a node replaces ledger/ or a write commits within 30 s")
