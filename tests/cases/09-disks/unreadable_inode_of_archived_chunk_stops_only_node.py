"""The only node stops serving because of one old chunk, although its archive has an intact copy.

Input: one node with an archive. Each open, stat, link, unlink and rename of one archived chunk fails with EIO. A client reads a record of that chunk.
Expected: the node replaces ledger/ after it has verified the archived copy (docs/internals/recovery.md#damaged-inodes-and-directories), or it keeps serving.
Actual: it closes its replica, and logs "no peer can supply a copy" every 4 s. Each reopening ends at the same error.
The case needs strace. CASE_CONTROL=1 leaves out the errors, and CASE_NO_ARCHIVE=1 the archive."""
import os
import shutil
import time

import harness
from transient_listing_error_discards_last_chunk_copies import start_node_with_errors
from unreadable_inode_of_pruned_chunk_prevents_start import INODE_SYSTEM_CALLS

WRITE_COUNT = 30


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    flags = [] if os.environ.get("CASE_NO_ARCHIVE") else ["--archive", harness.create_directory("archive")]
    cluster = harness.start_cluster(1, "--insecure", "--chunk-size=16KiB", "--snapshot-interval=20", *flags)
    cluster.import_rows("rows", 700)
    cluster.wait_until_signed()
    data_directory = cluster.get_data_directory(1)
    path = next(path for path in data_directory.glob("ledger/*.chunk") if b"rows/00250" in path.read_bytes())
    last_version = int(path.stem.split("-")[1])
    harness.require_setup(not flags or harness.wait_until(lambda: cluster.get_status()["archive"]["archived_version"] >= last_version, 25),
                          "the chunk is archived", cluster.get_status())
    cluster.stop_nodes()
    process = start_node_with_errors(cluster, 1, path, INODE_SYSTEM_CALLS)
    harness.require_setup(harness.wait_until(lambda: cluster.read_log(1).count("opened the data directory") > 1, 45), "node 1 opens under strace", cluster.read_log(1))
    cluster.wait_until_ready(1, timeout=5)  # The scrub may find the chunk first.
    cluster.send_request(1, "GET", "/v1/history/rows/00250?timeout=2s")
    time.sleep(2)
    commit_count = 0
    for _ in range(WRITE_COUNT):
        commit_count += cluster.send_request(1, "PUT", "/v1/kv/container?timeout=500ms", "held")[0] == 200
        time.sleep(0.5)
    # strace matches the path, so its errors outlast a replacement of the directory, unlike those of an inode.
    passed = any(data_directory.glob("ledger.unreadable-*")) or commit_count > WRITE_COUNT // 2
    return passed, (f"{commit_count} of {WRITE_COUNT} writes commit; the node has exit status {process.poll()}, "
                    f"and kept ledger/ {cluster.read_log(1).count('no peer can supply a copy')} times")


harness.run_case(check_behavior, "the node replaces ledger/ or keeps serving")
