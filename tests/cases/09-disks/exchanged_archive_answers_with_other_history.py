"""A node returns records of another history from an archive that was exchanged after its last check.

Input: the archive's path shows an earlier deployment from the same output of init, which wrote other values to the same keys. Node 1 is asked for a pruned record.
Expected: its own record, or an error ("Authentic records" in docs/reference/guarantees.md).
Actual: the other history's chunks count as damage, so the node accepts an earlier one on the attestations that the same keys have signed.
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
    cluster.import_rows("rows", 1000, 200)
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
    expected_items = cluster.send_request(3, "GET", "/v1/history/rows/00001")[1]["items"]
    own_archive = archive.rename(archive.with_name("own"))
    other_archive.rename(archive)
    status, history = cluster.send_request(1, "GET", "/v1/history/rows/00001?timeout=2s")
    return status != 200 or history["items"] == expected_items, f"node 1 answers {status} with {history}, and node 3 has {expected_items}"


harness.run_case(check_behavior, "node 1 returns its own record or an error")
