"""A removal discards the last intact file of a chunk if its holder is cut off from the node that gets the request.

Input: three nodes with an archive. Only node 3 retains the first chunk, whose archived copy has an inverted byte.
The link between nodes 1 and 3 is blocked, and node 2 leads. Node 1 gets "member remove 3".
Expected: the removal is refused (docs/operations/membership.md#refusals), since node 3 is ready and connected to the leader.
Actual: node 1 takes node 3 for a lost disk. Node 3 is removed, and no member returns the first write.
CASE_CONTROL=1 blocks no link."""
import os
import pathlib
import sys
import time

import harness

sys.path.append(str(pathlib.Path(__file__).resolve().parent.parent / "03-restore"))
from recover_drops_acknowledged_write_of_survivor_links import PeerLinks

FIRST_VALUE = "held by the first owner"
IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def start_cluster_with_last_copy():
    """Returns the cluster, and the ID of a write whose only intact copy is on node 3."""
    archive_directory = harness.create_directory("objects")
    cluster = harness.Cluster(3, "--insecure", "--archive", archive_directory, "--chunk-size=64KiB", "--snapshot-interval=100")
    for node_id in cluster.node_ids:
        path = cluster.get_node_directory(node_id) / "config.toml"
        retention = "" if node_id == 3 else 'local_retention = "64 KiB"\n'
        path.write_text('wal_retention = "1 MiB"\n' + path.read_text().replace("[archive]\n", "[archive]\n" + retention))
    cluster.start_all_nodes()
    first_id = cluster.put_value("container", FIRST_VALUE)
    cluster.put_value("container", "held by the second owner")
    for batch_number in range(8):
        cluster.import_rows(f"rows/{batch_number}", 100, 10_000)
    cluster.write_until_pruned(500)
    harness.require_setup(harness.wait_until(lambda: cluster.get_status(2)["archive"]["pruned_version"] >= 500, 20), "node 2 prunes version 500", None)
    harness.require_setup(harness.wait_until(lambda: cluster.run_client("member", "transfer-leader", 2, check=False).returncode == 0, 20), "node 2 leads", None)
    path = min(archive_directory.rglob("*.chunk"))
    harness.invert_byte(path, path.stat().st_size // 2)
    return cluster, first_id


def check_behavior():
    cluster, first_id = start_cluster_with_last_copy()
    links = PeerLinks(cluster)
    for node_id in (1, 3):
        cluster.stop_nodes(node_id)
        links.start_nodes(node_id)
        cluster.require_ready(node_id)
    if not IS_CONTROL:
        links.allow_only((1, 2), (2, 3))
        time.sleep(10)
    cluster.require_ready(*cluster.node_ids)
    result = harness.run_command("member", "remove", 3, *cluster.get_endpoint_flags(1), check=False)
    statuses = [cluster.send_request(node_id, "GET", f"/v1/kv/container?as_of={first_id}&timeout=3s")[0] for node_id in cluster.node_ids]
    return 200 in statuses, f"member remove has {harness.format_result(result)}, and the read as of {first_id} has the statuses {statuses}"


if __name__ == "__main__":
    harness.run_case(check_behavior, "a member returns the first write")
