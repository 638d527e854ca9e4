"""If the inode of a store table fails with EIO on every node, no node serves until the errors end.

Input: three nodes restart. On each, every open, stat, link, unlink and rename of its newest table in store/ fails with EIO. The snapshot files stay readable.
CASE_CONTROL=1 leaves out the errors. This is outside the fault model. The case needs strace.
Expected: the nodes rebuild their stores from their snapshot files, and a write commits.
Actual: no store opens."""
import shutil

import harness
from transient_listing_error_discards_last_chunk_copies import start_node_with_errors
from unreadable_inode_of_pruned_chunk_prevents_start import INODE_SYSTEM_CALLS


def check_behavior() -> tuple[bool, str]:
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=100")
    cluster.import_rows("container", 350)
    cluster.wait_until_signed()
    cluster.stop_nodes()
    for node_id in cluster.node_ids:
        paths = sorted(cluster.get_data_directory(node_id).resolve().glob("store/*.sst"))
        harness.require_setup(paths, f"a table in the store of node {node_id}", list(cluster.get_data_directory(node_id).glob("store/*")))
        start_node_with_errors(cluster, node_id, paths[-1], INODE_SYSTEM_CALLS)
    is_committed = harness.wait_until(lambda: cluster.send_request(1, "PUT", "/v1/kv/container/00007?timeout=1s", "held by B")[0] == 200, 25)
    return is_committed, f"the nodes report {[str(cluster.get_status(node_id).get('detail'))[:140] for node_id in cluster.node_ids]}"


harness.run_case(check_behavior, "a write commits within 25 s")
