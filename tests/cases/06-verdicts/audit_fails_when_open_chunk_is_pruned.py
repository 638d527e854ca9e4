"""An audit of a running node's directory and its archive reports a failed check, although both are intact.

Input: one node with an archive. "audit export DATA/ledger --archive" starts, and its output is read only after the node has sealed, archived and pruned the open chunk.
Expected: exit status 0, since the directory of a running node is valid (docs/internals/audit.md#running-and-killed-nodes), and the archive supplies the pruned chunks.
Actual: exit status 1 with "stat .../N.open: no such file or directory". A slow "audit verify" fails in the same way.
CASE_CONTROL=1 has a local_retention that keeps the sealed chunk."""
import os
import subprocess
import time

import harness

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def check_behavior():
    archive_directory = harness.create_directory("archive")
    cluster = harness.start_cluster(1, "--insecure", "--archive", archive_directory, "--chunk-size=64KiB", "--snapshot-interval=100",
                                    "--local-retention=" + ("1GiB" if IS_CONTROL else "128KiB"))
    cluster.import_rows("first", 20_000, 1000)
    version = cluster.wait_until_signed()
    audit = harness.start_ledgerkv(["audit", "export", cluster.get_data_directory(1) / "ledger", "--archive", archive_directory, *cluster.get_trust_flags()],
                                   stdout=subprocess.PIPE, stderr=subprocess.PIPE, encoding="utf-8")
    harness.require_setup(audit.stdout.readline(), "the export prints a record", audit.poll())

    def write_batch():
        cluster.import_rows(f"padding/{time.time_ns()}", 2000, 1000)
        return cluster.get_status()["archive"]["archived_version" if IS_CONTROL else "pruned_version"] > version + 200

    harness.require_setup(harness.wait_until(write_batch, 70, 1), f"version {version} leaves the open chunk within 70 s", cluster.get_status())
    stdout, stderr = audit.communicate()
    return audit.returncode == 0 and '"marker"' in stdout, f"exit status {audit.returncode} with {stderr!r}"


harness.run_case(check_behavior, "audit export prints every record, and exits with status 0")
