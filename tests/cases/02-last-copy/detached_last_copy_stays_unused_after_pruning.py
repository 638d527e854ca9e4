"""Input: three nodes with an archive. Node 3 stops, the others prune beyond its end, and the archive loses one chunk that node 3 has.
Node 3 returns, catches up past the gap, and moves its chunks to ledger.detached.
Expected: the chunk is archived again and readable, since the node "copies one of them back if no peer has it", and
"stores a missing object again if it still has the content" (docs/operations/archive.md).
Actual: the deferred copy ends at the peers' first chunk. The last copy stays detached, reads of it get 503, restorable_version stays 0,
and no alarm names the file.
CASE_CONTROL=1 keeps the peers' WAL, so that node 3 catches up without detaching a chunk."""
import os
import time

from harness import Cluster, create_directory, require_setup, run_case, wait_until

FIRST_VALUE = "held by the first owner"


def check_repair():
    archive_directory = create_directory("objects")
    cluster = Cluster(3, "--insecure", "--archive", archive_directory, "--local-retention=128KiB", "--chunk-size=64KiB", "--snapshot-interval=100")
    if os.environ.get("CASE_CONTROL") != "1":
        for path in cluster.config_directory.glob("node-*/config.toml"):
            path.write_text('wal_retention = "1 MiB"\n' + path.read_text())
    cluster.start_all_nodes()
    cluster.import_rows("first", 200, 1000)
    first_id = cluster.put_value("container", FIRST_VALUE)
    cluster.put_value("container", "held by the second owner")
    cluster.import_rows("second", 200, 1000)
    version = cluster.wait_until_signed()
    cluster.stop_nodes(3)
    names = [path.name for path in cluster.get_data_directory(3).glob("ledger/*.chunk") if FIRST_VALUE.encode() in path.read_bytes()]
    require_setup(len(names) == 1, "node 3 has the chunk of the first write", names)
    for batch_number in range(4):
        cluster.import_rows(f"large/{batch_number}", 100, 100_000)
    cluster.write_until_pruned(version + 1000)
    require_setup(wait_until(lambda: cluster.get_status(2)["archive"]["pruned_version"] > version, 10), "node 2 prunes", cluster.get_status(2))
    time.sleep(8)  # An idle cluster trims its WAL, so that node 3 copies files.
    next(archive_directory.rglob(names[0])).unlink()
    cluster.start_nodes(3)
    cluster.require_ready(3)
    is_readable = wait_until(lambda: cluster.send_request(1, "GET", f"/v1/kv/container?as_of={first_id}")[0] == 200, 40, 1)
    copies = [str(path.relative_to(cluster.config_directory)) for path in cluster.config_directory.rglob(names[0])]
    return is_readable, f"the nodes have the copies {copies}, and node 3 has the archive status {cluster.get_status(3)['archive']}"


run_case(check_repair, "node 1 returns the first write within 40 s")
