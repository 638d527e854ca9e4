#!/usr/bin/python3
"""A standby gets the archive location of a removed node, so the promoted cluster uses an archive that was given up.

Input: Node 1 is killed and removed with "member remove". Later the archive is moved as the manual describes: it is copied, and every member gets
the new location. Then "standby init" and a planned switch. The former location is deleted only afterwards.
CASE_CONTROL=1 deletes the directory of node 1 from the cluster directory after the removal.

Expected: The new cluster reads its history from the cluster's current archive, and "restore" finds its writes there.

Actual: Both commands exit with status 0. The new cluster archives to the former location. Once that is deleted, the history gets 503,
and the current archive has no record of the new ledger.
"""
import os
import shutil

import harness


def require_snapshot(cluster):
    has_snapshot = harness.wait_until(lambda: any(cluster.get_status(node_id)["archive"]["snapshot_version"] >= 1000 for node_id in cluster.node_ids), 30)
    harness.require_setup(has_snapshot, "an archived snapshot within 30 s", cluster.get_status(2).get("archive"))


def check_behavior():
    former_archive, archive = harness.create_directory("former"), harness.create_directory("current")
    cluster = harness.start_cluster(3, "--insecure", "--archive", former_archive, "--chunk-size=16KiB", "--snapshot-interval=100", "--archive-snapshot-every=1s")
    directory = cluster.config_directory
    cluster.import_rows("row", 1000)
    require_snapshot(cluster)
    cluster.kill_nodes(1)
    cluster.node_ids.remove(1)
    removal_arguments = ["member", "remove", 1, "--cluster-dir", directory]
    harness.require_setup(harness.wait_until(lambda: harness.run_command(*removal_arguments, check=False).returncode == 0, 20), "node 1 is removed within 20 s", cluster.get_status(2))
    if os.environ.get("CASE_CONTROL"):
        shutil.rmtree(directory / "node-1")
    cluster.stop_nodes()
    shutil.copytree(former_archive, archive, dirs_exist_ok=True)
    for node_id in cluster.node_ids:
        path = cluster.get_node_directory(node_id) / "config.toml"
        path.write_text(path.read_text().replace(str(former_archive), str(archive)))
    cluster.start_all_nodes()
    require_snapshot(cluster)

    standby = harness.Cluster(1, "--insecure")
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", directory, "--output-dir", standby.config_directory, *standby.member_flags)
    standby.start_all_nodes()
    harness.run_command("standby", "promote", standby.config_directory, "--cluster-dir", directory)
    version = harness.parse_version(standby.put_value("late", "1"))
    is_archived = harness.wait_until(lambda: standby.get_status()["archive"]["restorable_version"] >= version, 30)
    harness.require_setup(is_archived, f"version {version} is restorable within 30 s", standby.get_status().get("archive"))
    cluster.kill_nodes()
    standby.stop_nodes()
    shutil.rmtree(former_archive)
    standby.start_all_nodes()
    history_status = standby.send_request(1, "GET", "/v1/history/row/00500")[0]
    restore = standby.run_restore(archive, "--insecure", check=False)
    return history_status == 200 and restore.returncode == 0, f"the history gets status {history_status}, and restore has {harness.format_result(restore)}"


harness.run_case(check_behavior, "the history gets status 200, and restore from the current archive exits with status 0")
