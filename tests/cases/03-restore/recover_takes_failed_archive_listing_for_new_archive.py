"""`recover --archive` drops archived writes and revocations, without --accept-loss, if a stat in the archive fails.

Input: node 3 stops. The others commit a revocation, archive it and are lost. `recover` of node 3 names that archive with --archive.
It runs under strace, which fails each stat relative to the ledger's directory in the archive with EIO. No file is damaged.
Expected: "if it exists and does not answer, the command fails without --accept-loss" (docs/operations/backup.md#recovering-from-a-lost-majority).
Actual: the failed listing counts as an archive that does not exist yet. The command warns, and exits with status 0 and without the revocation.
The case needs strace. CASE_CONTROL=1 leaves out the failure."""
import json
import os
import shutil
import subprocess
import sys

import harness


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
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
    injection_flags = [] if os.environ.get("CASE_CONTROL") == "1" else ["--inject=newfstatat:error=EIO"]
    command = ["strace", "-f", "-o", os.devnull, "--trace=newfstatat", f"--trace-path={archive_directory / cluster.get_ledger_id()}", *injection_flags,
               os.path.abspath(sys.argv[1]), "recover", cluster.get_data_directory(3), "--archive", archive_directory, "--dry-run", "--json",
               *cluster.get_trust_flags(), "--output-dir", cluster.directory / "recovered"]
    process = harness.start_process(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, encoding="utf-8")
    output, error_output = process.communicate()
    if process.returncode != 0:
        harness.require_setup(injection_flags and "ledgerkv recover" in error_output, "recover fails only at the injected error", error_output)
        return True, "recover fails"
    summary = json.loads(output)
    kept_version = harness.parse_version(summary["parent"]["transaction_id"])
    return kept_version >= version, f"recover has exit status 0 and keeps version {kept_version} of {version}, with the warnings {summary['warnings']}"


harness.run_case(check_behavior, "recover keeps the archived records, or fails")
