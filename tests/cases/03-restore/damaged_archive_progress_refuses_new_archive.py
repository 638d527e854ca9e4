"""A survivor's damaged archive.json makes `recover` refuse a new archive, although --history names the intact old one.

Input: one byte of DATA/archive.json of the survivor is inverted. `recover` gets the old archive with --history, and an empty directory with --archive.
Expected: the command keeps every record without --accept-loss, since "any other empty location counts as a new archive" (docs/operations/backup.md).
Actual: it fails, asks for a check of the new archive's mount or for --accept-loss, and does not name the damaged file.
CASE_CONTROL=1 leaves the file intact."""
import harness
from recover_takes_linked_unmounted_archive_for_new import IS_CONTROL, create_lost_cluster, run_recover


def check_behavior():
    cluster, archive_directory, _ = create_lost_cluster()
    if not IS_CONTROL:
        harness.invert_byte(cluster.get_data_directory(3) / "archive.json", 30)
    result = run_recover(cluster, "--history", archive_directory, "--archive", harness.create_directory("new"))
    return result.returncode == 0 or "archive.json" in result.stderr, harness.format_result(result)


harness.run_case(check_behavior, "recover succeeds, or names the damaged file")
