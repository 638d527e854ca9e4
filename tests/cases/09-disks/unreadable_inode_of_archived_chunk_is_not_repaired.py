"""A node never repairs the unreadable inode of a chunk that it retains, and that its peers have pruned.

Input: three nodes with an intact archive, of which node 3 has a larger local_retention. Nodes 1 and 2 prune a chunk.
On node 3, each open, stat, link, unlink and rename of that chunk then fails with EIO.
Expected: the archived copy permits the repair (docs/internals/recovery.md#damaged-inodes-and-directories).
Actual: node 3 closes its replica, and logs "no peer has verified a copy of chunk" at each attempt.
The case needs strace. CASE_CONTROL=1 leaves out the errors."""
import os
import shutil

import harness
from transient_listing_error_discards_last_chunk_copies import start_node_with_errors
from unreadable_inode_of_pruned_chunk_prevents_start import INODE_SYSTEM_CALLS


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster = harness.start_cluster(3, "--insecure", "--chunk-size=16KiB", "--snapshot-interval=20",
                                    "--archive", harness.create_directory("archive"), "--local-retention=256KiB")
    data_directory = cluster.get_data_directory(3)
    cluster.stop_nodes(3)
    for config_path in data_directory.parent.glob("*.toml"):
        config_path.write_text(config_path.read_text().replace("256KiB", "1GiB"))
    cluster.start_nodes(3)
    cluster.require_ready(3)
    cluster.import_rows("rows", 700)
    cluster.wait_until_signed()
    path = sorted(data_directory.glob("ledger/*.chunk"))[2]
    last_version = int(path.stem.split("-")[1])
    cluster.write_until_pruned(last_version)
    harness.require_setup(harness.wait_until(lambda: cluster.get_status(2)["archive"]["pruned_version"] >= last_version, 25), "node 2 prunes the chunk", cluster.get_status(2))
    cluster.stop_nodes(3)
    harness.require_setup(path.exists(), "node 3 has the chunk", None)
    start_node_with_errors(cluster, 3, path, INODE_SYSTEM_CALLS)

    def is_repaired():
        if os.environ.get("CASE_CONTROL") == "1":
            return cluster.wait_until_ready(3, timeout=0)
        return any(data_directory.glob("ledger.unreadable-*"))

    passed = harness.wait_until(is_repaired, 30)
    return passed, f"node 3 kept ledger/ {cluster.read_log(3).count('no peer has verified a copy of chunk')} times"


harness.run_case(check_behavior, "node 3 replaces ledger/ within 30 s")
