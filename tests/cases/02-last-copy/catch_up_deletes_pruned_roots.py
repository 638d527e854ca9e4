"""A catch-up deletes ledger.pruned-roots-v1, so a node refuses reads of chunks that it has pruned itself.

Input: three nodes with an archive. All prune the first chunks. Node 3 stops, the others prune beyond its end, and it returns
with its disk intact. The archive then loses the chunk with version 256, and all nodes restart.
Expected: "chunks before a lost one stay readable on the nodes that pruned them with this release" (CHANGELOG.md).
Actual: node 3 answers 503 for the first write, which nodes 1 and 2 return.
CASE_CONTROL=1 keeps node 3 running."""
import os
import re
import time

import harness

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def write_until_all_pruned(cluster, version):
    def has_pruned():
        cluster.import_rows(f"padding/{time.monotonic()}", 100, 1000)
        return all(cluster.get_status(node_id)["archive"]["pruned_version"] >= version for node_id in cluster.processes)

    harness.require_setup(harness.wait_until(has_pruned, 40, 0.5), f"the running nodes prune version {version}", None)


def check_behavior():
    archive_directory = harness.create_directory("objects")
    cluster = harness.Cluster(3, "--insecure", "--archive", archive_directory, "--local-retention=128KiB", "--chunk-size=64KiB", "--snapshot-interval=100")
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text('wal_retention = "1 MiB"\n' + path.read_text())
    cluster.start_all_nodes()
    first_id = cluster.put_value("container", "held by the first owner")
    cluster.put_value("container", "held by the second owner")
    write_until_all_pruned(cluster, 600)
    version = cluster.wait_until_signed()
    if not IS_CONTROL:
        cluster.stop_nodes(3)
    for batch_number in range(8):
        cluster.import_rows(f"rows/{batch_number}", 100, 10_000)
    write_until_all_pruned(cluster, version + 500)
    time.sleep(8)  # An idle cluster trims its WAL, so that node 3 copies files.
    if not IS_CONTROL:
        cluster.start_nodes(3)
    cluster.require_ready(1, 2, 3)
    harness.require_setup(harness.wait_until(lambda: not cluster.get_status(3).get("alarms"), 20), "the copy ends", None)
    cluster.stop_nodes()
    for path in list(archive_directory.rglob("*.chunk")):
        first, last = map(int, re.findall(r"\d+", path.name)[:2])
        if first <= 256 <= last:
            path.unlink()
    cluster.start_all_nodes()
    statuses = {}

    def has_all_answers():
        statuses.update({node_id: cluster.send_request(node_id, "GET", f"/v1/kv/container?as_of={first_id}")[0] for node_id in cluster.node_ids})
        return set(statuses.values()) == {200}

    is_readable = harness.wait_until(has_all_answers, 15, 1)
    harness.require_setup(statuses[1] == statuses[2] == 200, "nodes 1 and 2 return the first write", statuses)
    sizes = {path.parent.parent.name: path.stat().st_size for path in cluster.config_directory.glob("node-*/data/ledger.pruned-roots-v1")}
    return is_readable, f"the read as of {first_id} has the statuses {statuses}; the files of roots have the sizes {sizes}"


harness.run_case(check_behavior, "every node returns the first write")
