"""A chunk that was lost before it was archived stops the archive permanently, although accept_loss_through covers it.

Input: three nodes without an archive. One old chunk is gone from every node. The operator adds an archive, with an accept_loss_through beyond that chunk.
Expected: the later records are archived, since the setting is "the last version that the archive need not hold" (docs/reference/configuration.md#archive).
Actual: every node repeats the upload of the lost chunk. No later record is archived, and the lag grows without a bound.
CASE_CONTROL=1 deletes no chunk."""
import os
import time

from harness import Cluster, create_directory, run_case, wait_until

LOST_VALUE = "held by the first owner"


def check_archiving():
    cluster = Cluster(3, "--insecure", "--chunk-size=64KiB", "--snapshot-interval=100")
    cluster.start_all_nodes()
    cluster.import_rows("first", 200, 1000)
    cluster.put_value("container", LOST_VALUE)
    for batch_number in range(3):
        cluster.import_rows(f"padding/{batch_number}", 1000, 1000)
        cluster.wait_until_signed()
    time.sleep(8)  # An idle cluster trims its WAL, so that no copy of the records remains.
    cluster.stop_nodes()
    if os.environ.get("CASE_CONTROL") != "1":
        for path in list(cluster.config_directory.glob("node-*/data/ledger/*.chunk")):
            if LOST_VALUE.encode() in path.read_bytes():
                path.unlink()
    archive_section = f'\n[archive]\nlocation = "{create_directory("objects")}"\naccept_loss_through = 400\n'
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text(path.read_text() + archive_section)
    cluster.start_all_nodes()
    version = cluster.wait_until_signed()
    is_archived = wait_until(lambda: cluster.get_status()["archive"]["restorable_version"] >= version, 45)
    return is_archived, f"the ledger has reached version {version}, and the archive has the status {cluster.get_status()['archive']}"


run_case(check_archiving, "the records after the accepted loss are archived within 45 s")
