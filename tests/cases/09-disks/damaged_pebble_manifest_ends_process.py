"""At cluster version 1, one inverted byte in the store's manifest ends the running node.

Input: three upgraded nodes that are not finalized. One byte of store/MANIFEST-N of node 3 is inverted while it runs. Clients write until the next base is due.
Expected: the node takes that for damage, rebuilds its store from a peer, and keeps running.
Actual: it exits with "create snapshots/base-N: pebble/record: unexpected EOF".
CASE_CONTROL=1 damages nothing. The case needs LEDGERKV_TEST_OLD_BINARY."""
import os
import sys

import harness


def check_behavior():
    new_binary, old_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_OLD_BINARY")
    harness.require_setup(old_binary, "the path of release 0.1.0 in LEDGERKV_TEST_OLD_BINARY", old_binary)
    sys.argv[1] = old_binary
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=20")
    cluster.stop_nodes()
    sys.argv[1] = new_binary
    cluster.start_all_nodes()
    cluster.import_rows("first", 50)
    cluster.wait_until_signed()
    process, data_directory = cluster.processes[3], cluster.get_data_directory(3)
    manifest_path = max(data_directory.glob("store/MANIFEST-*"))
    if not os.environ.get("CASE_CONTROL"):
        harness.invert_byte(manifest_path, manifest_path.stat().st_size // 2)
    cluster.import_rows("second", 900)
    harness.wait_until(lambda: process.poll() is not None, 5)
    is_served = process.poll() is None and harness.wait_until(lambda: cluster.send_request(3, "GET", "/v1/kv/second/00899?timeout=1s")[0] == 200, 30)
    return is_served, f"exit status {process.poll()}; the log ends with {cluster.read_log(3).splitlines()[-1][-300:]!r}"


harness.run_case(check_behavior, "node 3 keeps running and serves the last row")
