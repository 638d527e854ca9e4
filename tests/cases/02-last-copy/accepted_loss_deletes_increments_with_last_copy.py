"""Input: one node with an archive. A write is archived in an increment. During an outage of the archive its chunk is sealed, and then that record is damaged.
The archive returns, and the operator sets accept_loss_through to the end of that chunk, which cannot be repaired.
Expected: the increment stays, since increments "are deleted once the chunk is archived" (docs/internals/archive.md#the-newest-records), and it has the last copy of the write.
Actual: the node skips the chunk, counts it as archived, and deletes the increment. "restore --to" of the write succeeded before, and now fails.
CASE_CONTROL=1 damages no chunk."""
import os
import time

from harness import create_directory, format_result, invert_byte, parse_version, require_setup, run_case, start_cluster, wait_until

VALUE = "held by the first owner"


def check_increments():
    archive_directory = create_directory("objects")
    cluster = start_cluster(1, "--insecure", "--archive", archive_directory, "--chunk-size=64KiB", "--snapshot-interval=100")
    cluster.import_rows("first", 250, 10)
    require_setup(wait_until(lambda: cluster.get_status()["archive"]["snapshot_version"], 15), "a snapshot is archived", cluster.get_status())
    cluster.import_rows("second", 100, 10)  # The checks of the archive's end must not need the damaged block of 64 records.
    version = parse_version(cluster.put_value("container", VALUE))
    cluster.import_rows("third", 100, 10)
    require_setup(wait_until(lambda: cluster.get_status()["archive"]["restorable_version"] > version + 100, 15), "the write is archived", cluster.get_status())
    unmounted_directory = archive_directory.rename(archive_directory.with_name("unmounted"))
    for batch_number in range(3):
        cluster.import_rows(f"padding/{batch_number}", 1000, 1000)
        cluster.wait_until_signed()
    time.sleep(8)  # An idle node trims its WAL, so that no local copy of the records remains.
    cluster.stop_nodes()
    unmounted_directory.rename(archive_directory)
    chunk_path = next(path for path in cluster.get_data_directory(1).glob("ledger/*.chunk") if VALUE.encode() in path.read_bytes())
    if os.environ.get("CASE_CONTROL") != "1":
        invert_byte(chunk_path, chunk_path.read_bytes().index(VALUE.encode()))
    cluster.run_restore(archive_directory, "--to", version, "--dry-run")
    last_version = int(chunk_path.stem.split("-")[1])
    config_path = cluster.get_node_directory(1) / "config.toml"
    config_path.write_text(config_path.read_text().replace("[archive]\n", f"[archive]\naccept_loss_through = {last_version}\n"))
    cluster.start_all_nodes()
    require_setup(wait_until(lambda: cluster.get_status()["archive"]["archived_version"] > 3000, 30), "the archive continues", cluster.get_status())
    time.sleep(5)
    cluster.stop_nodes()
    copies = [path.name for directory in (archive_directory, cluster.config_directory) for path in directory.rglob("*")
              if path.suffix in (".chunk", ".increment") and VALUE.encode() in path.read_bytes()]
    result = cluster.run_restore(archive_directory, "--to", version, "--dry-run", check=False)
    return bool(copies), f"the record of version {version} is in {copies}, and its restore has {format_result(result)}"


run_case(check_increments, "the archived record keeps a copy")
