"""`recover --archive` takes an unmounted archive for a new one.

Input: node 3 stops. The others commit a revocation, archive it and are lost. `recover` of node 3 names the archive's empty mount point with --archive.
Expected: the command fails without --accept-loss.
Actual: it exits with status 0 and without the revocation.
CASE_CONTROL=1 leaves the archive in its directory."""
import json
import os
import subprocess
import sys

import harness


def check_behavior():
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
    is_unmounted = os.environ.get("CASE_CONTROL") != "1"
    if is_unmounted:
        archive_directory.rename(archive_directory.with_name("volume"))
        archive_directory.mkdir()
    command = [os.path.abspath(sys.argv[1]), "recover", cluster.get_data_directory(3), "--archive", archive_directory, "--dry-run", "--json",
               *cluster.get_trust_flags(), "--output-dir", cluster.directory / "recovered"]
    process = harness.start_process(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, encoding="utf-8")
    output, error_output = process.communicate()
    if process.returncode != 0:
        harness.require_setup(is_unmounted and "ledgerkv recover" in error_output, "recover fails only at the unmounted archive", error_output)
        return True, "recover fails"
    summary = json.loads(output)
    kept_version = harness.parse_version(summary["parent"]["transaction_id"])
    return kept_version >= version, f"recover has exit status 0 and keeps version {kept_version} of {version}, with the warnings {summary['warnings']}"


harness.run_case(check_behavior, "recover keeps the archived records, or fails")
