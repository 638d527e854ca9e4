"""Input: three nodes with an archive. During an outage of the archive, the chunk after the last archived one is sealed, and is then lost on every node.
The archive returns, and the operator sets an accept_loss_through beyond that chunk.
Expected: the later records are archived, since the setting resumes "archiving and pruning" (docs/reference/configuration.md#archive).
Actual: each check of the location needs the lost chunk to compute the root at the end of the archive. No later record is archived, and the status says "unreachable".
CASE_CONTROL=1 deletes no chunk."""
import os
import time

from harness import create_directory, parse_version, require_setup, run_case, start_cluster, wait_until

LOST_VALUE = "held by the first owner"


def check_archiving():
    archive_directory = create_directory("objects")
    cluster = start_cluster(3, "--insecure", "--archive", archive_directory, "--chunk-size=64KiB", "--snapshot-interval=100")
    cluster.import_rows("first", 200, 1000)
    version = parse_version(cluster.put_value("container", LOST_VALUE))
    require_setup(wait_until(lambda: cluster.get_status()["archive"]["restorable_version"] > version, 15), "the write is archived", cluster.get_status())
    unmounted_directory = archive_directory.rename(archive_directory.with_name("unmounted"))
    for batch_number in range(3):
        cluster.import_rows(f"padding/{batch_number}", 1000, 1000)
        cluster.wait_until_signed()
    time.sleep(8)  # An idle cluster trims its WAL, so that no local copy of the records remains.
    cluster.stop_nodes()
    unmounted_directory.rename(archive_directory)
    if os.environ.get("CASE_CONTROL") != "1":
        for path in list(cluster.config_directory.glob("node-*/data/ledger/*.chunk")):
            if LOST_VALUE.encode() in path.read_bytes():
                path.unlink()
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text(path.read_text().replace("[archive]\n", "[archive]\naccept_loss_through = 400\n"))
    cluster.start_all_nodes()
    version = cluster.wait_until_signed()
    is_archived = wait_until(lambda: cluster.get_status()["archive"]["restorable_version"] >= version, 40)
    return is_archived, f"the ledger has reached version {version}, and the archive has the status {cluster.get_status()['archive']}"


run_case(check_archiving, "the records after the accepted loss are archived within 40 s")
