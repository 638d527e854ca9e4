"""A complete backup of a ledger that was restored without its history cannot restore that ledger's own earlier versions.

Input: a cluster is restored with "restore --skip-history". It commits a correct value, a wrong one, and 300 more rows. Its first backup, without
any flag, exits with status 0. The operator restores it with --to the correct value's version, which is a record of the new ledger and is in the backup.
Expected: docs/operations/backup.md: "Every version is restorable", or a warning from backup that names the first restorable version.
Actual: backup gives no warning, and restore fails: the only snapshot follows that version, and the records do not start at version 1.
CASE_CONTROL=1 restores the first time without --skip-history."""
import os

import harness


def check_behavior():
    cluster = harness.start_cluster(1, "--chunk-size=64KiB", "--snapshot-interval=100")
    cluster.import_rows("old", 2000)
    cluster.run_restore(cluster.create_backup(), *([] if os.environ.get("CASE_CONTROL") else ["--skip-history"]))
    cluster.start_restored_cluster()
    version = harness.parse_version(cluster.put_value("container", "correct"))
    cluster.put_value("container", "wrong")
    cluster.import_rows("new", 300)
    cluster.wait_until_signed()
    location = harness.create_directory("backup")
    backup = cluster.run_client("backup", location)
    restore = cluster.run_restore(location, "--to", version, output_name="final", check=False)
    return restore.returncode == 0, f"restore --to {version} has {harness.format_result(restore)}; backup printed {backup.stdout + backup.stderr!r}"


harness.run_case(check_behavior, "every version that the ledger itself committed is restorable from its complete backup")
