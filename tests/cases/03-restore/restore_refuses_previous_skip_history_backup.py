"""restore refuses an intact location that build 1ef112a wrote with --skip-history --keep-snapshots=2.

Input: six runs of that job, of which the last five are contiguous. No object is damaged or removed.
Expected: restore succeeds with a warning, as with 1ef112a: "It only warns if [...] backup --skip-history omitted them" (docs/operations/backup.md#earlier-records).
Actual: exit status 1, "the new ledger would lack every record before version N", which demands --accept-missing-history.
The case has no control."""
import harness
from stored_data import StoredCluster


def check_behavior():
    cluster = StoredCluster("0.2.0-dev-backups-without-history")
    result = cluster.run_restore(cluster.backup_directory, "--insecure", check=False)
    return result.returncode == 0, f"1ef112a restores the location, and this build has {harness.format_result(result)}"


harness.run_case(check_behavior, "restore accepts the gap that --skip-history left")
