"""Two copies wait for the removal of a dead member, and "member remove --disk-lost" waits for those copies.

Input: five nodes with an archive that lacks a pruned chunk. Node 5 dies, and node 1 is wiped. Once node 1 votes again, node 4 dies.
"member replace 5" follows, and then the command that the leader's alarm names.
Expected: "member remove ID --disk-lost gives up its chunks and ends the wait" (docs/internals/recovery.md#old-chunks).
Actual: both removals are refused, because nodes 1 and 6 "are still copying". They never become ready, and four of six voters are up.
CASE_CONTROL=1 wipes no node. CASE_FAULT=outage unmounts an intact archive instead."""
import os
import shutil
import time

import harness


def start_pruned_cluster(batch_count, chunk_size):
    """Returns five nodes that have pruned the first batch_count MB, and their archive directory."""
    archive_directory = harness.create_directory("objects")
    cluster = harness.Cluster(5, "--insecure", "--archive", archive_directory, "--local-retention=128KiB", f"--chunk-size={chunk_size}", "--snapshot-interval=100")
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text('wal_retention = "1 MiB"\n' + path.read_text())
    cluster.start_all_nodes()
    for batch_number in range(batch_count):
        cluster.import_rows(f"rows/{batch_number}", 100, 10_000)

    def has_pruned():
        cluster.import_rows(f"padding/{time.time_ns()}", 200)
        return all(cluster.get_status(node_id)["archive"]["pruned_version"] >= 90 * batch_count for node_id in cluster.node_ids)

    harness.require_setup(harness.wait_until(has_pruned, 40, 0.5), f"every node prunes version {90 * batch_count}", None)
    return cluster, archive_directory


def wipe_node(cluster, node_id):
    cluster.stop_nodes(node_id)
    shutil.rmtree(cluster.get_data_directory(node_id))
    cluster.start_nodes(node_id)


def check_behavior():
    cluster, archive_directory = start_pruned_cluster(4, "64KiB")
    time.sleep(8)  # An idle cluster trims its WAL, so that an empty node copies files.
    if os.environ.get("CASE_FAULT") == "outage":
        archive_directory.rename(archive_directory.with_name("unmounted"))
    else:
        sorted(archive_directory.rglob("*.chunk"))[3].unlink()
    cluster.kill_nodes(5)
    if not os.environ.get("CASE_CONTROL"):
        wipe_node(cluster, 1)
    harness.require_setup(harness.wait_until(lambda: cluster.run_client("member", "transfer-leader", 1, check=False).returncode == 0, 25), "node 1 has caught up", None)
    cluster.kill_nodes(4)
    cluster.run_client("member", "replace", 5, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(6))
    cluster.start_nodes(6)
    if cluster.run_client("member", "list", "--wait=45s", check=False).returncode == 0:
        return cluster.wait_until_ready(1, 6, timeout=15), "the replacement has ended without a removal"
    results = [cluster.run_client("member", "remove", node_id, "--disk-lost", check=False) for node_id in (5, 4)]
    is_ready = cluster.wait_until_ready(1, 6, timeout=15)
    return is_ready, f"nodes 1 and 6 are ready: {is_ready}; the removals of nodes 5 and 4 have {[harness.format_result(result) for result in results]}"


if __name__ == "__main__":
    harness.run_case(check_behavior, "nodes 1 and 6 become ready")
