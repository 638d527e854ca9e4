"""The replacement of a silent voter discards the last intact file of a chunk that it holds on an old disk.

Input: three nodes with an archive. Every node has pruned an old chunk. Node 3 starts from an old disk that has the chunk, reaches no peer,
and stops. The archived copy gets an inverted byte, which no node has read. "member replace 3" follows.
The new node scrubs at 16 KiB/s, which stands for a large archive. CASE_CONTROL=1 leaves the archive intact.
Expected: node 3 stays a member, since neither another member nor the archive has an intact copy (docs/operations/membership.md#refusals).
Actual: only the range that node 3 declared with its newer disk is checked. Node 3 is removed, and no member returns the write in that chunk."""
import shutil
import sys
import time

import harness

sys.path.insert(0, "tests/cases/02-last-copy")
from repeated_removal_trusts_exchanged_archive import IS_CONTROL, start_cluster_with_one_holder

KEY = "rows/4/00050"  # About 4.5 MB into the ledger, which the new node's scrub does not reach during the case.


def get_declaration(cluster: harness.Cluster) -> int:
    return int(cluster.send_request(2, "GET", "/v1/members")[1]["first_held_versions"]["3"])


def check_behavior() -> tuple[bool, str]:
    cluster, links, archive_directory, _ = start_cluster_with_one_holder()
    first_id = cluster.send_request(1, "GET", "/v1/kv/" + KEY)[1]["transaction_id"]
    cluster.put_value(KEY, "held by the second owner")
    config_path, data_directory = cluster.get_node_directory(3) / "config.toml", cluster.get_data_directory(3)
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
    cluster.stop_nodes(3)
    shutil.rmtree(data_directory)
    shutil.move(old_disk, data_directory)
    config_path.write_text(config_text)
    links.allow_only((1, 2))
    links.start_nodes(3)
    time.sleep(3)
    cluster.stop_nodes(3)
    archived_path = next(path for path in sorted(archive_directory.rglob("*.chunk")) if KEY.encode() in path.read_bytes())
    harness.require_setup(any(data_directory.glob("ledger*/" + archived_path.name)), f"node 3 has {archived_path.name}", "no such file")
    if not IS_CONTROL:
        harness.invert_byte(archived_path, archived_path.read_bytes().index(KEY.encode()))
    declaration, endpoint_flags = get_declaration(cluster), cluster.get_endpoint_flags(2)
    harness.run_command("member", "replace", 3, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(4), *endpoint_flags)
    new_config_path = cluster.get_node_directory(4) / "config.toml"
    new_config_path.write_text('scrub_per_second = "16 KiB"\n' + new_config_path.read_text())
    cluster.start_nodes(4)
    result = harness.run_command("member", "list", "--wait=40s", *endpoint_flags, check=False)
    if result.returncode != 0:
        is_refused = any("the replaced node must stay" in cluster.read_log(node_id) for node_id in (1, 2, 4))
        harness.require_setup(is_refused, "a member refuses to remove node 3", cluster.read_diagnostics(4)[-400:])
        return True, f"node 3 stays: member list has {harness.format_result(result)}"
    cluster.stop_nodes()  # A restart empties the caches.
    cluster.start_nodes(1, 2, 4)
    cluster.require_ready(1, 2)
    statuses = [cluster.send_request(node_id, "GET", f"/v1/kv/{KEY}?as_of={first_id}&timeout=2s")[0] for node_id in (1, 2, 4)]
    return 200 in statuses, f"node 3, which declared version {declaration}, is removed; the reads as of {first_id} have the statuses {statuses}"


harness.run_case(check_behavior, "node 3 stays a member, or a member returns the write in that chunk")
