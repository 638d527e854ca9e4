"""Input: three nodes are killed, and lose the sealed chunks from their stores' flush point on. Their stores, their WALs and their open chunks are intact.
The first of those chunks also has records from before the flush point.
Expected: the cluster serves with an alarm, as it does after the loss of an older chunk.
Actual: no node can compute the root at its flush point, and all wait for a peer.
CASE_CONTROL=1 deletes no chunk."""
import os

import harness

SNAPSHOT_INTERVAL = 500


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure", "--chunk-size=64KiB", f"--snapshot-interval={SNAPSHOT_INTERVAL}")
    cluster.import_rows("rows", SNAPSHOT_INTERVAL + 200, 1000)
    cluster.wait_until_signed()
    has_flushed = harness.wait_until(lambda: all(any(cluster.get_data_directory(node_id).glob("snapshots/*.manifest")) for node_id in cluster.node_ids), 10)
    harness.require_setup(has_flushed, "a snapshot on each node", None)
    cluster.kill_nodes()
    for node_id in [] if os.environ.get("CASE_CONTROL") else cluster.node_ids:
        for path in (cluster.get_data_directory(node_id) / "ledger").glob("*.chunk"):
            if int(path.stem.split("-")[1]) >= SNAPSHOT_INTERVAL:
                path.unlink()
    cluster.start_nodes(*cluster.node_ids)
    if not cluster.wait_until_ready(*cluster.node_ids):
        return False, cluster.read_diagnostics(1)[-500:]
    status, content = cluster.send_request(1, "PUT", "/v1/kv/later", b"1")
    return status == 200, f"a write gets {status} {content}"


harness.run_case(check_behavior, "the nodes are ready within 20 s, and commit a write")
