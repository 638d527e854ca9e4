"""Input: three nodes with an archive. Node 3 stops, the others prune beyond its end, and one byte of the first archived chunk changes.
Node 3 returns and moves its chunks to ledger.detached, where it keeps the only intact copy of that chunk. "member remove 3" follows.
Expected: the removal is refused, since no other copy of the chunk was read and authenticated.
Actual: the removal succeeds, and the node tells the operator to delete its data directory. No member can return the first write.
CASE_CONTROL=1 leaves the archive intact. CASE_REPLACE=1 uses "member replace 3"."""
import os
import time

from harness import Cluster, create_directory, format_result, invert_byte, require_setup, run_case, wait_until

FIRST_VALUE = "held by the first owner"


def get_archive_status(cluster, node_id):
    return cluster.get_status(node_id).get("archive", {})


def find_files(directory, content):
    return [path for path in directory.rglob("*") if path.is_file() and path.parent.name != "increments" and content in path.read_bytes()]


def write_until_all_pruned(cluster, node_ids, version):
    def write_batch():
        cluster.import_rows(f"padding/{time.time_ns()}", 300, 1000)
        return all(get_archive_status(cluster, node_id).get("pruned_version", 0) >= version for node_id in node_ids)

    require_setup(wait_until(write_batch, 45, 0.5), f"nodes {node_ids} prune version {version} within 45 s", get_archive_status(cluster, node_ids[0]))


def prepend_setting(cluster, line):
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text(line + "\n" + path.read_text())


def check_removal():
    archive_directory = create_directory("objects")
    cluster = Cluster(3, "--insecure", "--archive", archive_directory, "--local-retention=128KiB", "--chunk-size=64KiB", "--snapshot-interval=100")
    prepend_setting(cluster, 'wal_retention = "1 MiB"')
    cluster.start_all_nodes()
    first_id = cluster.put_value("container", FIRST_VALUE)
    cluster.put_value("container", "held by the second owner")
    cluster.import_rows("first", 90, 1000)
    version = cluster.wait_until_signed()
    cluster.stop_nodes(3)
    cluster.node_ids.remove(3)
    for batch_number in range(4):
        cluster.import_rows(f"large/{batch_number}", 100, 100_000)
    write_until_all_pruned(cluster, [1, 2], version + 1000)
    objects = find_files(archive_directory, FIRST_VALUE.encode())
    require_setup(len(objects) == 1, "one archived object with the first write", objects)
    if not os.environ.get("CASE_CONTROL"):
        invert_byte(objects[0], objects[0].read_bytes().index(FIRST_VALUE.encode()))
    time.sleep(8)  # An idle cluster trims its WAL, so that node 3 copies files.
    cluster.start_nodes(3)
    cluster.require_ready(1, 2, 3)
    require_setup(wait_until(lambda: get_archive_status(cluster, 3).get("pruned_version", 0) > version and not cluster.get_status(3).get("alarms"), 20),
                  "node 3 continues its ledger after the gap", cluster.get_status(3))
    time.sleep(5)
    copies = [str(path.relative_to(cluster.get_data_directory(3))) for path in find_files(cluster.get_data_directory(3), FIRST_VALUE.encode()) if "ledger" in path.parent.name]
    alarms = get_archive_status(cluster, 3).get("alarms")
    if os.environ.get("CASE_REPLACE"):
        cluster.run_client("member", "replace", 3, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(4))
        cluster.start_nodes(4)
        result = cluster.run_client("member", "list", "--wait=20s", check=False)
    else:
        result = cluster.run_client("member", "remove", 3, check=False)
    statuses = {node_id: cluster.send_request(node_id, "GET", f"/v1/kv/container?as_of={first_id}")[0] for node_id in cluster.processes if node_id != 3}
    return result.returncode != 0 or 200 in statuses.values(), (
        f"node 3 has the first write in {copies} and the alarms {alarms}; its removal has {format_result(result)}; the read as of {first_id} has the statuses {statuses}")


run_case(check_removal, "the removal is refused, or a member returns the first write")
