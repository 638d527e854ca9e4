"""A node that has not pruned the chunks before a lost archived one refuses to read them.

Input: three nodes prune their chunks. The archive loses the chunk with version 1024, and node 3 is wiped.
Expected: only the values in the lost chunk are unavailable on node 3, as on its peers.
Actual: node 3 has no root with which to tell the earlier chunks from those of another deployment, and answers 503.
CASE_CONTROL=1 removes no chunk."""
import os
import shutil
import time

import harness


def check_behavior():
    archive = harness.create_directory("archive")
    cluster = harness.start_cluster(3, "--insecure", "--archive", archive, "--local-retention=0", "--chunk-size=16KiB", "--snapshot-interval=20")
    transaction_id = cluster.put_value("container", "first")
    cluster.put_value("container", "second")
    cluster.import_rows("padding", 2500)
    for _ in range(40):  # Only a WAL of several segments is trimmed.
        cluster.put_value("document", os.urandom(50_000).hex())
    cluster.wait_until_signed()
    cluster.write_until_pruned(2100)
    is_pruned = harness.wait_until(lambda: all(cluster.get_status(node_id)["archive"]["pruned_version"] >= 2100 for node_id in cluster.node_ids), 20)
    harness.require_setup(is_pruned, "every node prunes version 2100", cluster.get_status())
    time.sleep(8)  # An idle cluster trims its WAL, so that node 3 copies files.
    cluster.stop_nodes()
    for path in archive.rglob("*.chunk"):
        first, last = map(int, path.stem.split("-"))
        if first <= 1024 <= last and os.environ.get("CASE_CONTROL") != "1":
            path.unlink()
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_all_nodes()
    cluster.require_ready(3)
    harness.require_setup("catching up from peers" in cluster.read_log(3), "node 3 copies files", cluster.read_diagnostics(3)[-400:])

    def get_read_status(node_id):
        return cluster.send_request(node_id, "GET", f"/v1/kv/container?as_of={transaction_id}&timeout=2s")[0]

    passed = harness.wait_until(lambda: get_read_status(3) == 200, 5, 0.5)
    return passed, f"the read has the statuses {[get_read_status(node_id) for node_id in cluster.node_ids]}, and node 3 has the alarms {cluster.get_status(3).get('alarms')}"


harness.run_case(check_behavior, "node 3 returns the value from an intact chunk")
