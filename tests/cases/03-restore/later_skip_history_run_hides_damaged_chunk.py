"""After a later run with --skip-history, restore takes a damaged chunk of a full backup for skipped history.

Input: a full backup, and a later run with --skip-history to the same location. One byte of the full backup's second chunk changes.
restore --to selects the end of the full backup.
Expected: exit status 1 without --accept-missing-history (docs/operations/backup.md#damaged-sources).
Actual: exit status 0 with a warning, and the new ledger lacks every record through that chunk.
CASE_CONTROL=1 leaves out the later run."""
import json
import os

import harness


def import_signed_rows(cluster, prefix):
    """The second checkpoint gives the nodes time to flush the last snapshot point."""
    cluster.import_rows(prefix, 900)
    cluster.wait_until_signed()
    cluster.wait_until_signed()


def check_behavior():
    cluster = harness.start_cluster(3, "--chunk-size=16KiB", "--snapshot-interval=200")
    first_id = cluster.put_value("container", "held by A")
    cluster.put_value("container", "held by B")
    import_signed_rows(cluster, "first")
    location = harness.create_directory("backup")
    full_run = json.loads(cluster.run_client("backup", location, "--json").stdout)
    import_signed_rows(cluster, "second")
    if os.environ.get("CASE_CONTROL") != "1":
        cluster.run_client("backup", location, "--skip-history")
    chunk_path = sorted(location.rglob("*.chunk"))[1]
    harness.invert_byte(chunk_path, chunk_path.stat().st_size // 2)

    result = cluster.run_restore(location, "--to", full_run["signed_version"], check=False)
    if result.returncode != 0:
        return "--accept-missing-history" in result.stderr, f"restore has {harness.format_result(result)}"
    cluster.start_restored_cluster()
    status, _ = cluster.send_request(1, "GET", f"/v1/kv/container?as_of={first_id}")
    return status == 200, f"restore has exit status 0, and the read as of {first_id} has status {status}"


harness.run_case(check_behavior, "restore requires --accept-missing-history for a damaged chunk of a full backup")
