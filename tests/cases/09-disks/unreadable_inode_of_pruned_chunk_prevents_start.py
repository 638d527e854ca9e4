"""A node waits forever for a peer to verify a chunk that every node has pruned, and never serves again.

Input: three nodes with an intact archive. On node 3, each open, stat, link, unlink and rename of one archived chunk fails with EIO, which
simulates a bad sector in the inode table. All nodes prune that chunk, and node 3 restarts.
Expected: node 3 needs no copy of a pruned chunk, so it serves again (docs/internals/recovery.md#damaged-inodes-and-directories).
Actual: it cannot detach the remaining file, and logs "no peer has verified a copy of chunk" at each attempt.
The case needs strace. CASE_CONTROL=1 leaves out the errors."""
import shutil
import time

import harness
from transient_listing_error_discards_last_chunk_copies import kill_tracer, start_node_with_errors

INODE_SYSTEM_CALLS = "openat,newfstatat,renameat,renameat2,linkat,unlinkat"


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster = harness.start_cluster(3, "--insecure", "--chunk-size=16KiB", "--snapshot-interval=20",
                                    "--archive", harness.create_directory("archive"), "--local-retention=256KiB")
    cluster.import_rows("rows", 700)
    cluster.wait_until_signed()
    data_directory = cluster.get_data_directory(3)
    path = sorted(data_directory.glob("ledger/*.chunk"))[2]
    last_version = int(path.stem.split("-")[1])

    def require_progress(field, *node_ids):
        harness.require_setup(harness.wait_until(lambda: all(cluster.get_status(node_id).get("archive", {}).get(field, 0) >= last_version for node_id in node_ids), 25),
                              f"{field} reaches {last_version} on nodes {node_ids}", cluster.get_status(3))

    require_progress("archived_version", 1, 2, 3)
    cluster.stop_nodes(3)
    harness.require_setup(path.exists(), "node 3 has the chunk", None)
    tracer = start_node_with_errors(cluster, 3, path, "unlinkat")  # The pruner meets the error before the scrub does.
    cluster.require_ready(3)
    cluster.write_until_pruned(last_version)
    require_progress("pruned_version", 2)
    harness.require_setup(harness.wait_until(lambda: not path.exists() or f"prune chunk {path.name}" in cluster.read_log(3), 25), "node 3 prunes the chunk", cluster.get_status(3))
    kill_tracer(tracer)
    time.sleep(1)
    tracer = start_node_with_errors(cluster, 3, path, INODE_SYSTEM_CALLS)
    # strace matches the path, so its errors outlast a replacement of the directory, unlike those of an inode.
    passed = harness.wait_until(lambda: any(data_directory.glob("ledger.unreadable-*")) or cluster.wait_until_ready(3, timeout=0), 30)
    refusal_count = cluster.read_log(3).count("no peer has verified a copy of chunk")
    return passed, f"chunk_exists={path.exists()}; node 3 has exit status {tracer.poll()}, kept ledger/ {refusal_count} times, and reports {str(cluster.get_status(3).get('detail'))[:110]!r}"


if __name__ == "__main__":
    harness.run_case(check_behavior, "node 3 replaces ledger/ or is ready within 30 s")
