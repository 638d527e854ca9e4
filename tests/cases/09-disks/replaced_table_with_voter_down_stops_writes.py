"""A node with a replaced table and a peer that does not lag accept no write while the third voter is down.

Input: all three nodes have the same deltas, and are killed. A table of node 2 is replaced by a copy of another. No delta changes. Nodes 2 and 3 start.
Expected: node 2 catches up, because its own delta and that of node 3 are a majority's (docs/internals/recovery.md#rebuild), and a write commits.
Actual: node 2 rejects the delta after the manifest mismatch, and no write commits until node 1 returns.
--control or CASE_CONTROL=1 deletes that table instead."""
import os
import sys
import time

import harness

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=50")
    cluster.wait_until_signed()
    time.sleep(3)
    for batch_index in range(4):
        cluster.send_request(1, "PUT", f"/v1/kv/large/{batch_index}", os.urandom(140 << 10))
        for index in range(52):
            cluster.put_value(f"row/{batch_index}/{index}", str(index))
    cluster.wait_until_signed()
    time.sleep(2)
    cluster.kill_nodes()
    tables = sorted(cluster.get_data_directory(2).glob("store/*.sst"))
    harness.require_setup(len(tables) >= 2, "two tables", tables)
    tables[-1].unlink()
    if not IS_CONTROL:
        tables[-1].write_bytes(tables[-2].read_bytes())
    cluster.start_nodes(2, 3)
    if not harness.wait_until(lambda: cluster.send_request(3, "PUT", "/v1/kv/probe?timeout=1s", b"1")[0] == 200, 45, 0.3):
        return False, f"no write commits in 45 s; node 2 logs {cluster.read_diagnostics(2)[-900:]}"
    cluster.require_ready(2)
    value = cluster.send_request(2, "GET", "/v1/kv/row/3/0")[1].get("value")
    return value == "0", f"a write commits; node 2 returns {value!r}"


harness.run_case(check_behavior, "a majority with a replaced table accepts a write")
