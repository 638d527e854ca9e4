"""`recover` needs --accept-loss for a damaged last record of one location, although a second location has that record.

Input: node 3 stops. Nodes 1 and 2 commit a write, are backed up, and are lost. The backup is copied, and one byte of the copy's last record is inverted.
`recover` gets node 3 and both locations.
Expected: it succeeds without a flag, since it passes "over damage that [it does] not need" (docs/operations/backup.md#damaged-sources).
Actual: it fails with "no chunk has version N", and advises another backup or --accept-loss.
CASE_CONTROL=1 leaves the copy intact."""
import os
import shutil

import harness


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure")
    cluster.wait_until_signed()
    cluster.stop_nodes(3)
    cluster.wait_until_signed()
    backup_directory = cluster.create_backup()
    cluster.kill_nodes()
    copy_directory = shutil.copytree(backup_directory, cluster.directory / "copy")
    if os.environ.get("CASE_CONTROL") != "1":
        tail_path = next(copy_directory.rglob("tails/*.open"))
        harness.invert_byte(tail_path, tail_path.stat().st_size - 9)
    result = harness.run_command("recover", cluster.get_data_directory(3), "--history", backup_directory, "--history", copy_directory, "--dry-run",
                                 *cluster.get_trust_flags(), "--output-dir", cluster.directory / "recovered", check=False)
    return result.returncode == 0, f"exit status {result.returncode} with {result.stderr!r}"


harness.run_case(check_behavior, "recover succeeds without a flag")
