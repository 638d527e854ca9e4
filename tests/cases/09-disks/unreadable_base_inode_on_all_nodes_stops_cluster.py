"""Nodes that all have an unreadable inode of one base stop serving when it expires, for as long as the errors last.

Input: on each of three nodes, each open, stat, link, unlink and rename of the newest base fails with EIO. Writes continue until it expires.
Expected: no node needs an expired base, so one replaces snapshots/.
Actual: a store that cannot remove the base does not open, so no node finds a peer that verifies its files. This is outside the fault model.
The case needs strace. CASE_CONTROL=1 leaves out the errors."""
import os
import shutil

import harness
from transient_listing_error_discards_last_chunk_copies import start_node_with_errors
from unreadable_inode_of_pruned_chunk_prevents_start import INODE_SYSTEM_CALLS


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=20")

    def list_bases(node_id):
        return sorted(cluster.get_data_directory(node_id).glob("snapshots/base*[0-9]"))

    def write_until(is_done):
        def write_value():
            cluster.send_request(1, "PUT", "/v1/kv/container?timeout=1s", os.urandom(10000).hex())
            return is_done()
        return harness.wait_until(write_value, 30, 0)

    harness.require_setup(write_until(lambda: all(map(list_bases, cluster.node_ids))), "a base on each node", None)
    cluster.wait_until_signed()
    cluster.stop_nodes()
    paths = {node_id: list_bases(node_id)[-1] for node_id in cluster.node_ids}
    for node_id, path in paths.items():
        start_node_with_errors(cluster, node_id, path, INODE_SYSTEM_CALLS)
    passed = write_until(lambda: not all(path.exists() for path in paths.values()))
    return passed, f"the nodes report {[str(cluster.get_status(node_id).get('detail'))[:110] for node_id in cluster.node_ids]}"


harness.run_case(check_behavior, "the base leaves snapshots/ of a node within 30 s")
