"""`recover --archive` takes an unmounted archive for a new one if no survivor's archive.json names that path.

Input: node 3 stops. The others commit a revocation, archive it and are lost. `recover` of node 3 gets an empty mount point as --archive:
one with another path than the nodes used, and then the same one after the survivor has lost archive.json.
Expected: the command keeps the archived records, or fails (docs/operations/backup.md#recovering-from-a-lost-majority).
Actual: it exits with status 0, without a warning and without the revocation.
CASE_CONTROL=1 has the archive at that mount point."""
import json

import harness
from recover_takes_linked_unmounted_archive_for_new import IS_CONTROL, create_lost_cluster, run_recover


def check_behavior():
    cluster, archive_directory, version = create_lost_cluster()
    mount_point = harness.create_directory("mount")
    if IS_CONTROL:
        archive_directory.rename(mount_point)
    results = {"another path": run_recover(cluster, "--archive", mount_point)}
    (cluster.get_data_directory(3) / "archive.json").unlink()
    results["no archive.json"] = run_recover(cluster, "--archive", mount_point)
    kept_versions = {}
    for trigger, result in results.items():
        if result.returncode == 0:
            kept_versions[trigger] = harness.parse_version(json.loads(result.stdout)["parent"]["transaction_id"])
        else:
            harness.require_setup(not IS_CONTROL and "holds no object" in result.stderr, "recover fails only at an unmounted archive", result.stderr)
    return min(kept_versions.values(), default=version) >= version, f"version {version} is archived, and the runs with exit status 0 keep {kept_versions}"


harness.run_case(check_behavior, "recover keeps the archived records, or fails")
