"""The replacement of a waiting replacement removes the first replaced node without a check of its detached chunks.

Input: three nodes with an archive. Node 3 has the only intact copy of the first chunk, in ledger.detached.
"member replace 3" adds node 4, which waits for that reason. "member replace 4" then adds node 5.
Expected: node 3 stays, because "a replacement waits for the same reason" (docs/operations/membership.md#refusals).
Actual: node 5 checks only node 4. The leader removes both, and no member has the first write.
CASE_CONTROL=1 leaves out the second replacement."""
import os
import time

import harness

FIRST_VALUE = "held by the first owner"
IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def list_intact_copies(cluster, node_ids):
    return [f"node {node_id}: {path.parent.name}" for node_id in node_ids for path in cluster.get_data_directory(node_id).glob("ledger*/*")
            if path.suffix in (".chunk", ".open") and FIRST_VALUE.encode() in path.read_bytes()]


def start_cluster_with_detached_copies(node_count, holder_ids):
    """Returns a cluster in which only the ledger.detached of holder_ids has the first write intact."""
    archive_directory = harness.create_directory("objects")
    cluster = harness.Cluster(node_count, "--insecure", "--archive", archive_directory, "--chunk-size=64KiB", "--snapshot-interval=100")
    for node_id in cluster.node_ids:
        path = cluster.get_node_directory(node_id) / "config.toml"
        path.write_text('wal_retention = "1 MiB"\n' + path.read_text().replace("[archive]\n", '[archive]\nlocal_retention = "128 KiB"\n'))
    cluster.start_all_nodes()
    cluster.put_value("container", FIRST_VALUE)
    cluster.put_value("container", "held by the second owner")
    cluster.import_rows("first", 90, 1000)
    version = cluster.wait_until_signed()
    cluster.stop_nodes(*holder_ids)
    for batch_number in range(8):
        cluster.import_rows(f"rows/{batch_number}", 100, 10_000)

    def has_pruned():
        cluster.import_rows(f"padding/{time.monotonic()}", 100, 1000)
        return all(cluster.get_status(node_id)["archive"]["pruned_version"] >= version + 500 for node_id in cluster.processes)

    harness.require_setup(harness.wait_until(has_pruned, 40, 0.5), f"the other nodes prune version {version + 500}", None)
    path = min(archive_directory.rglob("*.chunk"))
    harness.invert_byte(path, path.read_bytes().index(FIRST_VALUE.encode()))
    time.sleep(8)  # An idle cluster trims its WAL, so that the stopped nodes copy files.
    cluster.start_nodes(*holder_ids)
    cluster.require_ready(*cluster.node_ids)
    harness.require_setup(harness.wait_until(lambda: not any(cluster.get_status(node_id).get("alarms") for node_id in holder_ids), 20), "the copies end", None)
    copies = list_intact_copies(cluster, cluster.node_ids)
    harness.require_setup(copies == [f"node {node_id}: ledger.detached" for node_id in holder_ids], f"detached copies on nodes {holder_ids}", copies)
    return cluster


def replace_member(cluster, replaced_id, new_id):
    cluster.run_client("member", "replace", replaced_id, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(new_id))
    cluster.start_nodes(new_id)
    return cluster.run_client("member", "list", "--wait=15s", check=False)


def check_behavior():
    cluster = start_cluster_with_detached_copies(3, (3,))
    result = replace_member(cluster, 3, 4)
    harness.require_setup(result.returncode != 0 and "the replaced node must stay" in cluster.read_log(4), "node 4 waits", result.stdout)
    result = cluster.run_client("member", "list", "--wait=15s", check=False) if IS_CONTROL else replace_member(cluster, 4, 5)
    member_ids = [member["id"] for member in cluster.get_status(1)["members"]]
    copies = list_intact_copies(cluster, member_ids)
    return bool(copies), f"member list --wait has {harness.format_result(result)}; the members {member_ids} have the copies {copies}"


if __name__ == "__main__":
    harness.run_case(check_behavior, "a member has an intact copy of the first write")
