"""A wiped voter that is cut off from the last holder of a chunk ends its copy and reports that it is ready.

Input: five nodes with an archive. Only nodes 1 and 3 retain the first chunk, whose archived copy has an inverted byte. Node 1 is wiped, and has
no link to node 3, which stays ready and connected to the leader. Once node 1 is ready, the link returns, and node 3 is wiped.
Expected: "wiping or replacing the nodes one after another, each once the previous one is ready, loses nothing", and a member
"that does not answer although any member is connected to it" counts as a possible holder (docs/internals/recovery.md#old-chunks).
Actual: after 30 s node 1 takes node 3 for a lost disk, and never copies the chunk. No member returns the first write.
CASE_CONTROL=1 blocks no link."""
import itertools
import shutil
import time

import harness
from removal_discards_last_copy_of_cut_off_member import FIRST_VALUE, IS_CONTROL, PeerLinks


def start_cluster_with_holders(node_count, holder_ids, prepare_cluster=lambda _: None):
    """Returns the cluster, its links, and the ID of a write whose only intact copies are on holder_ids. Node 2 leads."""
    archive_directory = harness.create_directory("objects")
    cluster = harness.Cluster(node_count, "--insecure", "--archive", archive_directory, "--chunk-size=64KiB", "--snapshot-interval=100")
    for node_id in cluster.node_ids:
        path = cluster.get_node_directory(node_id) / "config.toml"
        retention = "" if node_id in holder_ids else 'local_retention = "64 KiB"\n'
        path.write_text('wal_retention = "1 MiB"\n' + path.read_text().replace("[archive]\n", "[archive]\n" + retention))
    prepare_cluster(cluster)
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    first_id = cluster.put_value("container", FIRST_VALUE)
    cluster.put_value("container", "held by the second owner")
    for batch_number in range(8):
        cluster.import_rows(f"rows/{batch_number}", 100, 10_000)

    def has_pruned():
        cluster.import_rows(f"padding/{time.monotonic()}", 100)
        return all(cluster.get_status(node_id)["archive"]["pruned_version"] >= 500 for node_id in cluster.node_ids if node_id not in holder_ids)

    harness.require_setup(harness.wait_until(has_pruned, 30, 0.5), "the other nodes prune version 500", None)
    harness.require_setup(harness.wait_until(lambda: cluster.run_client("member", "transfer-leader", 2, check=False).returncode == 0, 20), "node 2 leads", None)
    path = min(archive_directory.rglob("*.chunk"))
    harness.invert_byte(path, path.stat().st_size // 2)
    time.sleep(8)  # An idle cluster trims its WAL, so that an empty node copies files.
    return cluster, links, first_id


def wipe_node(cluster, links, node_id):
    cluster.stop_nodes(node_id)
    shutil.rmtree(cluster.get_data_directory(node_id))
    links.start_nodes(node_id)


def check_behavior():
    cluster, links, first_id = start_cluster_with_holders(5, (1, 3))
    all_pairs = list(itertools.combinations(cluster.node_ids, 2))
    if not IS_CONTROL:
        links.allow_only(*(pair for pair in all_pairs if pair != (1, 3)))
    wipe_node(cluster, links, 1)
    is_ready_during_cut = cluster.wait_until_ready(1, timeout=50)
    cluster.require_ready(3)
    if is_ready_during_cut:
        harness.wait_until(lambda: not cluster.get_status(1).get("alarms"), 10)
    links.allow_only(*all_pairs)
    cluster.require_ready(1)
    time.sleep(5)
    alarms = cluster.get_status(1).get("alarms")
    wipe_node(cluster, links, 3)
    cluster.require_ready(3)
    statuses = [cluster.send_request(node_id, "GET", f"/v1/kv/container?as_of={first_id}&timeout=2s")[0] for node_id in cluster.node_ids]
    return 200 in statuses, f"node 1 was ready during the cut: {is_ready_during_cut}, with the alarms {alarms}; the read as of {first_id} has the statuses {statuses}"


if __name__ == "__main__":
    harness.run_case(check_behavior, "a member returns the first write")
