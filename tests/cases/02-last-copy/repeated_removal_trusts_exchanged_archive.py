"""A repeated removal relies on the reads of its refused attempt, although the archive was exchanged since.

Input: three nodes with an archive. Only node 3 retains the first chunks. The archived copy of the fourth has an inverted byte, so "member remove 3" is refused.
The operator puts another copy of the archive in its place, in which the fourth chunk is intact and the first has an inverted byte, and repeats the command.
Expected: the removal is refused again, since the archive cannot supply the first chunk (docs/operations/membership.md#refusals).
Actual: for ten minutes the node skips the chunks that the refused attempt has read. Node 3 is removed, and no member returns the first write.
CASE_CONTROL=1 omits the first attempt."""
import pathlib
import shutil
import time

import harness
from removal_discards_last_copy_of_cut_off_member import FIRST_VALUE, IS_CONTROL, PeerLinks


def start_cluster_with_one_holder() -> tuple[harness.Cluster, PeerLinks, pathlib.Path, str]:
    """Returns the cluster, its links, its intact archive, and the ID of a write that only node 3 retains. Node 2 leads."""
    archive_directory = harness.create_directory("objects")
    cluster = harness.Cluster(3, "--insecure", "--archive", archive_directory, "--chunk-size=64KiB", "--snapshot-interval=100")
    for node_id in cluster.node_ids:
        path = cluster.get_node_directory(node_id) / "config.toml"
        retention = "" if node_id == 3 else 'local_retention = "64 KiB"\n'
        path.write_text('wal_retention = "1 MiB"\n' + path.read_text().replace("[archive]\n", "[archive]\n" + retention))
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    harness.require_setup(harness.wait_until(lambda: cluster.run_client("member", "transfer-leader", 2, check=False).returncode == 0, 20), "node 2 leads", None)
    first_id = cluster.put_value("container", FIRST_VALUE)
    cluster.put_value("container", "held by the second owner")
    for batch_number in range(8):
        cluster.import_rows(f"rows/{batch_number}", 100, 10_000)
    cluster.write_until_pruned(500)
    harness.require_setup(harness.wait_until(lambda: cluster.get_status(2)["archive"]["pruned_version"] >= 500, 20), "node 2 prunes version 500", None)
    return cluster, links, archive_directory, first_id


def invert_middle_byte(path: pathlib.Path) -> None:
    harness.invert_byte(path, path.stat().st_size // 2)


def check_behavior() -> tuple[bool, str]:
    cluster, _, archive_directory, first_id = start_cluster_with_one_holder()
    time.sleep(3)  # The archive receives the last chunks before it is copied.
    other_copy = shutil.copytree(archive_directory, cluster.directory / "other-copy")
    chunk_paths = sorted(archive_directory.rglob("*.chunk"))
    invert_middle_byte(min(other_copy.rglob("*.chunk")))
    invert_middle_byte(chunk_paths[3])
    if not IS_CONTROL:
        result = harness.run_command("member", "remove", 3, *cluster.get_endpoint_flags(2), check=False)
        harness.require_setup("too few copies" in result.stderr, "the first attempt is refused", harness.format_result(result))
    archive_directory.rename(cluster.directory / "former-archive")
    other_copy.rename(archive_directory)
    harness.require_setup(harness.wait_until(lambda: not cluster.has_archive_alarm(), 80, 0.5), "the alarm of the fourth chunk ends", cluster.get_status(2)["archive"])
    result = harness.run_command("member", "remove", 3, *cluster.get_endpoint_flags(2), check=False)
    member_ids = (1, 2, 3) if result.returncode else (1, 2)
    statuses = [cluster.send_request(node_id, "GET", f"/v1/kv/container?as_of={first_id}&timeout=3s")[0] for node_id in member_ids]
    return 200 in statuses, f"member remove has {harness.format_result(result)}, and the members' reads as of {first_id} have the statuses {statuses}"


if __name__ == "__main__":
    harness.run_case(check_behavior, "a member returns the first write")
