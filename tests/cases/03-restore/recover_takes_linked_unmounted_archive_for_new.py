"""`recover --archive` takes the survivors' unmounted archive for a new one if the path has a symbolic link.

Input: node 3 stops. The others commit a revocation, archive it and are lost. `recover` of node 3 names the archive's empty mount point through a symbolic link.
Expected: the command "fails if a survivor has used that location and it now has no object of the ledger" (docs/operations/backup.md).
Actual: it exits with status 0, without a warning and without the revocation.
CASE_CONTROL=1 names the mount point itself."""
import json
import os

import harness

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def create_lost_cluster():
    """Returns a stopped cluster, its archive, and an archived version that node 3 lacks."""
    archive_directory = harness.create_directory("objects")
    cluster = harness.start_cluster(3, "--archive", archive_directory)
    cluster.add_principal("clerk", "read:container/")
    cluster.wait_until_signed()
    cluster.stop_nodes(3)
    cluster.run_client("principal", "revoke", "clerk")
    version = cluster.wait_until_signed()
    is_archived = harness.wait_until(lambda: cluster.get_status()["archive"]["restorable_version"] > version, 20)
    harness.require_setup(is_archived, "the revocation is archived", cluster.get_status())
    cluster.kill_nodes()
    return cluster, archive_directory, version


def run_recover(cluster, *flags):
    return harness.run_command("recover", cluster.get_data_directory(3), *flags, "--dry-run", "--json", *cluster.get_trust_flags(),
                               "--output-dir", cluster.directory / "recovered", check=False)


def check_behavior():
    cluster, archive_directory, version = create_lost_cluster()
    link_path = archive_directory.with_name("link")
    link_path.symlink_to(archive_directory)
    archive_directory.rename(archive_directory.with_name("volume"))
    archive_directory.mkdir()
    result = run_recover(cluster, "--archive", archive_directory if IS_CONTROL else link_path)
    if result.returncode != 0:
        harness.require_setup("holds no object" in result.stderr, "recover fails only at the unmounted archive", result.stderr)
        return True, "recover fails"
    summary = json.loads(result.stdout)
    kept_version = harness.parse_version(summary["parent"]["transaction_id"])
    return kept_version >= version, f"recover has exit status 0 and keeps version {kept_version} of {version}, with the warnings {summary['warnings']}"


if __name__ == "__main__":
    harness.run_case(check_behavior, "recover keeps the archived records, or fails")
