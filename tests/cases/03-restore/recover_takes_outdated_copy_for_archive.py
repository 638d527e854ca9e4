"""An outdated copy of the archive in --history makes `recover` take the unmounted archive for a new one.

Input: node 3 stops, and the archive is copied. The others commit a revocation, archive it and are lost. `recover` of node 3 gets the copy
as --history, and the archive's new, empty mount point as --archive.
Expected: the command keeps the archived records, or fails (docs/operations/backup.md#recovering-from-a-lost-majority).
Actual: it exits with status 0, without the revocation.
CASE_CONTROL=1 has the archive at that mount point."""
import json
import shutil

import harness
from recover_takes_linked_unmounted_archive_for_new import IS_CONTROL, run_recover


def commit_archived_write(cluster):
    version = cluster.wait_until_signed()
    is_archived = harness.wait_until(lambda: cluster.get_status()["archive"]["restorable_version"] > version, 20)
    harness.require_setup(is_archived, f"version {version} is archived", cluster.get_status())
    return version


def check_behavior():
    archive_directory, mount_point = harness.create_directory("objects"), harness.create_directory("mount")
    cluster = harness.start_cluster(3, "--archive", archive_directory)
    cluster.add_principal("clerk", "read:container/")
    commit_archived_write(cluster)
    cluster.stop_nodes()
    copy_directory = shutil.copytree(archive_directory, cluster.directory / "copy")
    cluster.start_nodes(1, 2)
    cluster.require_ready(1, 2)
    cluster.run_client("principal", "revoke", "clerk")
    version = commit_archived_write(cluster)
    cluster.kill_nodes()
    archive_directory.rename(mount_point if IS_CONTROL else cluster.directory / "volume")
    result = run_recover(cluster, "--history", copy_directory, "--archive", mount_point)
    if result.returncode != 0:
        harness.require_setup(not IS_CONTROL and "holds no object" in result.stderr, "recover fails only at an unmounted archive", result.stderr)
        return True, "recover fails"
    kept_version = harness.parse_version(json.loads(result.stdout)["parent"]["transaction_id"])
    return kept_version >= version, f"recover has exit status 0 and keeps version {kept_version} of {version}"


harness.run_case(check_behavior, "recover keeps the archived records, or fails")
