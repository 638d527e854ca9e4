"""A replay from the snapshot of an intact backup without history reports missing chunks at the first removal by a retention policy.

Input: one node with a retention policy of 12 s. Events are put, a snapshot follows, and the policy removes them.
The auditor gets a backup with --skip-history, and runs "audit replay --from" a version after that snapshot, with --accept-unchecked-removals.
CASE_CONTROL=1 backs up the history too.
Expected: the replay ends, and "prints how many removals it has not checked" (docs/operations/audit.md).
Actual: exit status 1 with "versions ... are missing before this file", as for a damaged backup. Release 0.3.0 completes that replay without the flag."""
import os
import time

from harness import format_result, require_setup, run_case, run_command, start_cluster, wait_until

EVENT_COUNT, SNAPSHOT_VERSION = 20, 300


def check_behavior() -> tuple[bool, str]:
    cluster = start_cluster(1, "--insecure", "--chunk-size=16KiB", f"--snapshot-interval={SNAPSHOT_VERSION}")

    def count_events() -> int:
        return int(cluster.send_request(1, "GET", "/v1/kv?prefix=event/&count_only=true")[1]["count"])

    cluster.import_rows("first", 40, 1000)
    cluster.run_client("retention", "set", "event/", "12s", "--confirm", "event/")
    cluster.import_rows("event", EVENT_COUNT)
    time.sleep(2)  # The cut must end before the padding.
    cluster.import_rows("padding", SNAPSHOT_VERSION, 500)
    require_setup(count_events() == EVENT_COUNT, "the events exist at the snapshot", count_events())
    require_setup(wait_until(lambda: count_events() == 0, 30, 0.5), "the policy removes the events within 30 s", count_events())
    cluster.wait_until_signed()
    backup_directory = cluster.create_backup(*([] if os.environ.get("CASE_CONTROL") == "1" else ["--skip-history"]))
    result = run_command("audit", "replay", "--archive", backup_directory, *cluster.get_trust_flags(), "--from", SNAPSHOT_VERSION + 1, "--quiet",
                         "--accept-unchecked-removals", check=False)
    require_setup(result.returncode == 0 or "remov" in result.stderr, "a failure of the replay concerns the removals", format_result(result))
    return result.returncode == 0, f"exit status {result.returncode} with {result.stderr!r}"


run_case(check_behavior, "exit status 0 from the replay")
