"""`recover` does not read a survivor's chunks in ledger.detached.

Input: three nodes with an archive. Node 3 stops, and the others prune beyond its end. The archive's copy of one chunk of node 3 is damaged.
Node 3 returns, catches up past the gap, and keeps that chunk in ledger.detached. Nodes 1 and 2 are then lost.
Expected: recover takes the chunk from the survivor, so the new ledger has every record (docs/operations/backup.md#earlier-records).
Actual: it reports the chunk as lost, and --accept-missing-history drops it and all earlier records.
CASE_CONTROL=1 leaves out the damage."""
import os
import time

import harness

FIRST_VALUE = "held by the first owner"
IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def check_behavior():
    archive_directory = harness.create_directory("objects")
    cluster = harness.Cluster(3, "--insecure", "--archive", archive_directory, "--local-retention=128KiB", "--chunk-size=64KiB", "--snapshot-interval=100")
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text('wal_retention = "1 MiB"\n' + path.read_text())
    cluster.start_all_nodes()
    cluster.import_rows("first", 200, 1000)
    first_id = cluster.put_value("container", FIRST_VALUE)
    cluster.put_value("container", "held by the second owner")
    cluster.import_rows("second", 200, 1000)
    version = cluster.wait_until_signed()
    cluster.stop_nodes(3)
    survivor = cluster.get_data_directory(3)
    name, = (path.name for path in survivor.glob("ledger/*.chunk") if FIRST_VALUE.encode() in path.read_bytes())
    for batch_number in range(4):
        cluster.import_rows(f"large/{batch_number}", 100, 100_000)
    cluster.write_until_pruned(version + 1000)
    harness.require_setup(harness.wait_until(lambda: cluster.get_status(2)["archive"]["pruned_version"] > version, 10), "node 2 prunes", cluster.get_status(2))
    time.sleep(8)  # An idle cluster trims its WAL, so that node 3 copies files.
    object_path = next(archive_directory.rglob(name))
    if not IS_CONTROL:
        os.truncate(object_path, 10)
    cluster.start_nodes(3)
    cluster.require_ready(3)
    cluster.wait_until_signed()
    cluster.stop_nodes()
    copies = [str(path.relative_to(survivor)) for path in survivor.rglob(name)]
    harness.require_setup(IS_CONTROL or copies == [f"ledger.detached/{name}"] and object_path.stat().st_size == 10, "the last copy is detached", copies)

    result = harness.run_command("recover", survivor, "--history", archive_directory, "--insecure", *cluster.get_trust_flags(),
                                 "--output-dir", cluster.directory / "restored", *cluster.member_flags, check=False)
    if result.returncode != 0:
        return False, f"recover has {harness.format_result(result)}"
    cluster.start_restored_cluster()
    status, content = cluster.send_request(1, "GET", f"/v1/kv/container?as_of={first_id}")
    return content.get("value") == FIRST_VALUE, f"the read has status {status}"


harness.run_case(check_behavior, "the recovered cluster returns the first write")
