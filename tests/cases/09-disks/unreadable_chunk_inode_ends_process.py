"""A sealed chunk whose inode fails with EIO is not repaired, and the node exits after each start.

Input: on node 3, each open, stat, link, unlink and rename of one sealed chunk fails with EIO, which simulates a bad sector in the inode table.
Both peers are intact. A client reads histories.
Expected: the node replaces ledger/ and copies the chunk (docs/internals/recovery.md#damaged-inodes-and-directories).
Actual: the rename of the copy counts as a failed write, and the node exits.
The case needs strace. CASE_CONTROL=1 leaves out the errors."""
import shutil

import harness
from transient_listing_error_discards_last_chunk_copies import kill_tracer, start_node_with_errors


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=500", "--chunk-size=16KiB")
    cluster.import_rows("rows", 1100)
    cluster.wait_until_signed()
    cluster.stop_nodes(3)
    data_directory = cluster.get_data_directory(3)
    path = sorted(data_directory.glob("ledger/*.chunk"))[2]

    def is_repairing():
        # strace matches the path, so its errors outlast a replacement of the directory, unlike those of an inode.
        return any(data_directory.glob("ledger.unreadable-*")) or all(
            cluster.send_request(3, "GET", f"/v1/history/rows/{index:05}")[0] == 200 for index in range(0, 1000, 20))

    exit_statuses = []
    for _ in range(2):
        tracer = start_node_with_errors(cluster, 3, path, "openat,newfstatat,renameat,renameat2,linkat,unlinkat")
        harness.wait_until(lambda: is_repairing() or tracer.poll(), 25)
        if is_repairing():
            return True, "node 3 has replaced the directory or answers every history"
        exit_statuses.append(tracer.poll())
        kill_tracer(tracer)
    return False, f"node 3 has the exit statuses {exit_statuses} and the last log line {cluster.read_log(3).splitlines()[-1]!r}"


harness.run_case(check_behavior, "node 3 replaces ledger/ or answers every history")
