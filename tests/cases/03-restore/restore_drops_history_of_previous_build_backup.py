"""One damaged chunk in a full backup of build 1ef112a still makes restore drop every older chunk without consent.

Input: 1ef112a takes a backup with default flags. One byte is damaged in the chunk before that of the snapshot.
Expected: restore fails without --accept-missing-history (docs/operations/backup.md#damaged-sources), or the older records are served.
Actual: exit status 0 with a warning. The first write, in an intact chunk, gets 410.
CASE_CONTROL=1 damages nothing."""
import os

import harness
from stored_data import StoredCluster


def check_behavior():
    cluster = StoredCluster("0.2.0-dev-full-backup")
    location, first_id, snapshot_version = cluster.backup_directory, cluster.answers["first_transaction_id"], cluster.answers["snapshot_version"]
    earlier_paths = sorted(path for path in location.rglob("*.chunk") if int(path.stem.split("-")[1]) < snapshot_version)
    harness.require_setup(len(earlier_paths) > 5, "more than 5 chunks before the snapshot", earlier_paths)
    if os.environ.get("CASE_CONTROL") != "1":
        harness.invert_byte(earlier_paths[-1], earlier_paths[-1].stat().st_size // 2)

    result = cluster.run_restore(location, "--insecure", check=False)
    if result.returncode != 0:
        return "--accept-missing-history" in result.stderr, harness.format_result(result)
    cluster.start_restored_cluster()
    status, content = cluster.send_request(1, "GET", f"/v1/kv/container?as_of={first_id}")
    return status == 200, f"restore has exit status 0; {len(earlier_paths) - 1} older chunks are intact; the read as of {first_id} gets {status} {content}"


harness.run_case(check_behavior, "the intact older chunks are restored, or the restore asks for consent")
