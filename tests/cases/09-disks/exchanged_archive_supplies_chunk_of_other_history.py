"""A repair installs a chunk of another history from an archive that was exchanged after its last check.

Input: for 5 s, the archive's path shows an earlier deployment from the same output of init. Meanwhile a read finds node 3's first chunk missing, which its peers have pruned.
Expected: node 3 gets its chunk back once the right archive has returned (docs/reference/guarantees.md#storage-faults).
Actual: it installs the shorter first chunk of the other history without authenticating it. Each later repair fails, also after a restart, and reads get 503.
CASE_CONTROL=1 shows an empty directory instead."""
import os
import shutil
import time

import harness


def check_behavior():
    archive = harness.create_directory("archive")
    cluster = harness.Cluster(3, "--insecure", "--chunk-size=16KiB", "--snapshot-interval=20")
    for node_id, retention in ((1, "256 KiB"), (2, "256 KiB"), (3, "1 GiB")):
        with open(cluster.get_node_directory(node_id) / "config.toml", "a") as file:
            file.write(f'\n[archive]\nlocation = "{archive}"\nlocal_retention = "{retention}"\n')
    shutil.copytree(cluster.config_directory, cluster.directory / "second")
    cluster.start_all_nodes()
    cluster.import_rows("trial", 1000, 200)
    harness.require_setup(harness.wait_until(lambda: cluster.get_status()["archive"]["archived_version"] > 800, 30), "version 800 is archived", cluster.get_status())
    cluster.switch_config_directory("second")
    other_archive = archive.rename(archive.with_name("other"))
    if os.environ.get("CASE_CONTROL") == "1":
        other_archive = harness.create_directory("empty")
    archive.mkdir()
    cluster.start_all_nodes()
    cluster.import_rows("rows", 2500)
    cluster.write_until_pruned(500)
    harness.require_setup(harness.wait_until(lambda: cluster.get_status(2)["archive"]["pruned_version"] >= 500 and cluster.get_status(3)["archive"]["archived_version"] >= 500, 30),
                          "node 2 has pruned version 500, and node 3 has found it in the archive", cluster.get_status(2))
    time.sleep(10)
    path = min(cluster.get_data_directory(3).glob("ledger/*.chunk"))
    own_archive = archive.rename(archive.with_name("own"))
    other_archive.rename(archive)
    path.unlink()
    cluster.send_request(3, "GET", "/v1/history/rows/00001?timeout=1s")
    time.sleep(5)
    archive.rename(other_archive)
    own_archive.rename(archive)
    cluster.stop_nodes()
    cluster.start_all_nodes()
    is_repaired = harness.wait_until(path.exists, 30)
    return is_repaired, (f"its first file was {path.name} and is {min(path.parent.glob('*.chunk')).name}, "
                         f"and it answers a history with {cluster.send_request(3, 'GET', '/v1/history/rows/00001')[0]}")


harness.run_case(check_behavior, "node 3 has its first chunk again")
