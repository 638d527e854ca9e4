"""After a node skips its newest sealed chunk, the archive reports records as restorable that no restore reads.

Input: one node with an archive. A chunk is sealed during an outage of the archive, and one of its records is then damaged. The operator sets
accept_loss_through to its end. The node archives a signed snapshot and increments of the open chunk, which directly follows the skipped one.
Expected: "restore --accept-missing-history" keeps a write that restorable_version covers (docs/operations/archive.md#outages-and-alarms).
Actual: the archive has no alarm, but the restore fails, and offers only "--to" a version before the loss. A reader assembles increments only
from the end of the last archived chunk. That lasts until the open chunk is full.
CASE_CONTROL=1 also fills the open chunk, so that an archived chunk follows the skipped one."""
import json
import os
import time

from harness import create_directory, format_result, invert_byte, parse_version, require_setup, run_case, start_cluster, wait_until

VALUE = "held by the first owner"


def check_restore():
    archive_directory = create_directory("objects")
    cluster = start_cluster(1, "--insecure", "--archive", archive_directory, "--chunk-size=4MiB", "--snapshot-interval=100")

    def wait_until_restorable(version):
        return wait_until(lambda: cluster.get_status()["archive"]["restorable_version"] > version, 30)

    cluster.import_rows("first", 5000, 1000)
    require_setup(wait_until_restorable(cluster.wait_until_signed()), "the first rows are archived", cluster.get_status())
    unmounted_directory = archive_directory.rename(archive_directory.with_name("unmounted"))
    cluster.import_rows("second", 100, 10)
    cluster.put_value("container", VALUE)
    for batch_number in range(5):
        cluster.import_rows(f"padding/{batch_number}", 1000, 1000)
        cluster.wait_until_signed()
    time.sleep(8)  # An idle node trims its WAL, so that no local copy of the records remains.
    cluster.stop_nodes()
    unmounted_directory.rename(archive_directory)
    chunk_path = max(cluster.get_data_directory(1).glob("ledger/*.chunk"))
    invert_byte(chunk_path, chunk_path.read_bytes().index(VALUE.encode()))
    config_path = cluster.get_node_directory(1) / "config.toml"
    config_path.write_text(config_path.read_text().replace("[archive]\n", f"[archive]\naccept_loss_through = {int(chunk_path.stem.split('-')[1])}\n"))
    cluster.start_all_nodes()
    cluster.import_rows("later", 3000, 1000 if os.environ.get("CASE_CONTROL") == "1" else 10)
    version = cluster.wait_until_signed()
    require_setup(wait_until_restorable(version), f"restorable_version covers version {version}", cluster.get_status())
    time.sleep(5)
    status = cluster.get_status()["archive"]
    cluster.kill_nodes()
    result = cluster.run_restore(archive_directory, "--accept-missing-history", "--dry-run", "--json", check=False)
    is_kept = result.returncode == 0 and parse_version(json.loads(result.stdout)["parent"]["transaction_id"]) >= version
    return is_kept, f"the archive status is {status}, and the restore of version {version} has {format_result(result)}"


run_case(check_restore, "a restore keeps a write that restorable_version covers")
