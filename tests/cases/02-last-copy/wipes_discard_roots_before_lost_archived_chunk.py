"""With an archive that has lost a chunk, the earlier records get 503 once every member that pruned them has been wiped.

Input: three nodes prune their chunks. The archive loses the chunk with version 1024. Each node is wiped, once the previous one is ready.
CASE_CONTROL=1 removes no chunk. This is outside the fault model.
Expected: a node returns a value from an earlier chunk, which is intact in the archive.
Actual: no node has the root with which to authenticate that chunk any more, and all answer 503."""
import os
import shutil
import time

import harness


def check_behavior() -> tuple[bool, str]:
    archive_directory = harness.create_directory("archive")
    cluster = harness.start_cluster(3, "--insecure", "--archive", archive_directory, "--local-retention=0", "--chunk-size=16KiB", "--snapshot-interval=20")
    cluster.import_rows("first", 300)
    transaction_id = cluster.put_value("container", "first")
    cluster.put_value("container", "second")
    cluster.import_rows("padding", 2200)
    for _ in range(40):  # Only a WAL of several segments is trimmed.
        cluster.put_value("document", os.urandom(50_000).hex())
    cluster.wait_until_signed()
    cluster.write_until_pruned(2100)
    is_pruned = harness.wait_until(lambda: all(cluster.get_status(node_id)["archive"]["pruned_version"] >= 2100 for node_id in cluster.node_ids), 20)
    harness.require_setup(is_pruned, "every node prunes version 2100", cluster.get_status())
    time.sleep(8)  # An idle cluster trims its WAL, so that a wiped node copies files.
    for path in archive_directory.rglob("*.chunk"):
        first_version, last_version = map(int, path.stem.split("-"))
        if first_version <= 1024 <= last_version and os.environ.get("CASE_CONTROL") != "1":
            path.unlink()
    for node_id in cluster.node_ids:
        cluster.stop_nodes(node_id)
        shutil.rmtree(cluster.get_data_directory(node_id))
        cluster.start_nodes(node_id, host="b")
        cluster.require_ready(*cluster.node_ids)

    def list_statuses() -> list[int]:
        return [cluster.send_request(node_id, "GET", f"/v1/kv/container?as_of={transaction_id}&timeout=2s")[0] for node_id in cluster.node_ids]

    return harness.wait_until(lambda: 200 in list_statuses(), 5, 0.5), f"the read as of {transaction_id} has the statuses {list_statuses()}"


harness.run_case(check_behavior, "a node returns the value from an intact chunk")
