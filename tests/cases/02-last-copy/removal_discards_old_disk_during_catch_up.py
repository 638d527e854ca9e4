"""A removal discards the last intact file of a chunk if its holder has started from an old disk, and is still catching up.

Input: three nodes with an archive. Every node has pruned the first chunk, whose archived copy then gets an inverted byte. Node 3 starts from an old disk
that has the chunk. It is connected to the leader, and catches up over links of 300 kB/s. Node 2 gets "member remove 3".
Expected: the removal is refused. A declaration omits only what a member gained from an old disk "while it could reach no leader" (docs/reference/guarantees.md).
Actual: the declaration of node 3 stays above the chunk during the catch-up, and its closed replica does not answer. Node 3 is removed.
CASE_CONTROL=1 lets node 3 end its catch-up first."""
import shutil
import time

import harness
from repeated_removal_trusts_exchanged_archive import FIRST_VALUE, IS_CONTROL, start_cluster_with_one_holder


def get_declaration(cluster: harness.Cluster) -> int:
    return int(cluster.send_request(2, "GET", "/v1/members")[1]["first_held_versions"]["3"])


def check_behavior() -> tuple[bool, str]:
    cluster, links, archive_directory, _ = start_cluster_with_one_holder()
    config_path, data_directory = cluster.get_node_directory(3) / "config.toml", cluster.get_data_directory(3)
    archived_path = min(archive_directory.rglob("*.chunk"))
    cluster.stop_nodes(3)
    old_version = harness.parse_version(cluster.put_value("marker", "1"))
    old_disk = shutil.copytree(data_directory, cluster.directory / "old-disk")
    config_text = config_path.read_text()
    config_path.write_text(config_text.replace("[archive]\n", '[archive]\nlocal_retention = "64 KiB"\n'))
    links.start_nodes(3)
    cluster.require_ready(3)
    for batch_number in range(20):
        cluster.import_rows(f"later/{batch_number}", 100, 10_000)

    def has_pruned() -> bool:
        cluster.import_rows(f"padding/{time.monotonic()}", 100)
        return get_declaration(cluster) > 1 and all(cluster.get_status(node_id)["archive"]["pruned_version"] > old_version + 500 for node_id in (1, 2))

    harness.require_setup(harness.wait_until(has_pruned, 50, 0.5), "every node prunes, and node 3 raises its declaration", get_declaration(cluster))
    time.sleep(8)  # An idle cluster trims its WAL, so that the old disk copies files.
    cluster.stop_nodes(3)
    harness.invert_byte(archived_path, archived_path.stat().st_size // 2)
    shutil.rmtree(data_directory)
    shutil.move(old_disk, data_directory)
    config_path.write_text(config_text)
    if not IS_CONTROL:
        links.bytes_per_second.update({(node_id, 3): 300_000 for node_id in (1, 2)})
    log_length = len(cluster.read_log(3))
    links.start_nodes(3)
    harness.require_setup(harness.wait_until(lambda: "catching up from peers" in cluster.read_log(3)[log_length:], 20), "node 3 starts its copy", cluster.read_diagnostics(3)[-400:])
    if IS_CONTROL:
        harness.wait_until(lambda: cluster.send_request(3, "GET", "/v1/kv/container?timeout=1s")[0] == 200, 20)
    time.sleep(8)
    holder_paths = [str(path.relative_to(data_directory)) for path in data_directory.glob("ledger*/**/*") if path.is_file() and FIRST_VALUE.encode() in path.read_bytes()]
    harness.require_setup(holder_paths, "node 3 has the first write", holder_paths)
    declaration = get_declaration(cluster)
    result = harness.run_command("member", "remove", 3, *cluster.get_endpoint_flags(2), check=False)
    return result.returncode != 0, f"node 3 has {holder_paths} and declares version {declaration}; member remove has {harness.format_result(result)}"


harness.run_case(check_behavior, "the removal of the last holder is refused")
