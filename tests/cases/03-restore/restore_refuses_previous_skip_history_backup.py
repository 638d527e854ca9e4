"""restore refuses an intact location that build 1ef112a wrote with --skip-history --keep-snapshots=2.

Input: six runs of that job, of which the last five are contiguous. No object is damaged or removed.
Expected: restore succeeds with a warning, as with 1ef112a: "It only warns if [...] backup --skip-history omitted them" (docs/backup.md#earlier-records).
Actual: exit status 1, "the new ledger would lack every record before version N", which demands --accept-missing-history.
CASE_CONTROL=1 omits --keep-snapshots."""
import os
import sys

import harness

NEW_BINARY = sys.argv[-1]
IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def select_binary(path):
    sys.argv[1] = path


def get_previous_binary():
    path = os.environ.get("LEDGERKV_TEST_VERSION_2_BINARY")
    harness.require_setup(path, "the path of build 1ef112a in LEDGERKV_TEST_VERSION_2_BINARY", path)
    return path


def check_behavior():
    select_binary(get_previous_binary())
    cluster = harness.start_cluster(1, "--chunk-size=16KiB", "--snapshot-interval=100")
    location = harness.create_directory("backup")
    for index, row_count in enumerate([300, 1000, 100, 100, 100, 100]):
        cluster.import_rows(f"rows/{index}", row_count)
        cluster.wait_until_signed()
        cluster.run_client("backup", location, "--skip-history", *([] if IS_CONTROL else ["--keep-snapshots=2"]))
    cluster.run_restore(location, "--dry-run")
    select_binary(NEW_BINARY)
    result = cluster.run_restore(location, check=False)
    return result.returncode == 0, f"1ef112a restores the location, and this build has {harness.format_result(result)}"


harness.run_case(check_behavior, "restore accepts the gap that --skip-history left")
