"""Input: three stopped nodes lose the file of their newest sealed chunk. Their stores, their WALs and their open chunks are intact.
Expected: the cluster serves with an alarm, as it does after the loss of an older chunk.
Actual: each node moves its open chunk to ledger.damaged, so its ledger ends before its store. All wait for a peer.
CASE_CONTROL=1 truncates the file to 0 bytes instead."""
import os
import time

import harness


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure", "--chunk-size=64KiB", "--snapshot-interval=50")
    cluster.import_rows("rows", 1000, 1000)
    cluster.wait_until_signed()
    cluster.import_rows("small", 120, 1)
    cluster.wait_until_signed()
    time.sleep(2)
    cluster.stop_nodes()
    for node_id in cluster.node_ids:
        path = max((cluster.get_data_directory(node_id) / "ledger").glob("*.chunk"))
        if os.environ.get("CASE_CONTROL"):
            path.write_bytes(b"")
        else:
            path.unlink()
    cluster.start_nodes(*cluster.node_ids)
    if not cluster.wait_until_ready(*cluster.node_ids):
        return False, cluster.read_diagnostics(1)[-500:]
    status, content = cluster.send_request(1, "PUT", "/v1/kv/later", b"1")
    return status == 200, f"a write gets {status} {content}"


harness.run_case(check_behavior, "the nodes are ready within 20 s, and commit a write")
