"""A replay that began at a snapshot exits with status 0 although it has not checked that a removal by a retention policy was due.

Input: one node with a retention policy of 12 s. Events are put, a snapshot follows, and the policy removes them. The auditor saves the state with
"audit replay --from" a version after that snapshot. It continues with --from-state on a ledger directory that has only the later chunks.
CASE_CONTROL=1 leaves every chunk in that directory.
Expected: the removals are checked, or the exit status is not 0, since a job that tests only the status takes 0 for "every check" (docs/operations/audit.md).
Actual: exit status 0, with a line "not checked" on standard error."""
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
    saved_version = cluster.wait_until_signed()
    require_setup(count_events() == EVENT_COUNT, "the events exist at the saved version", count_events())
    require_setup(wait_until(lambda: count_events() == 0, 30, 0.5), "the policy removes the events within 30 s", count_events())
    cluster.wait_until_signed()
    replay, state_path = ["audit", "replay", *cluster.get_trust_flags(), "--quiet"], cluster.directory / "port.state"
    run_command(*replay, "--archive", cluster.create_backup(), "--from", SNAPSHOT_VERSION + 1, "--to", saved_version, "--save-state", state_path)
    cluster.stop_nodes()
    ledger_directory = cluster.get_data_directory(1) / "ledger"
    for path in ledger_directory.glob("*.chunk"):
        if int(path.stem.split("-")[1]) < SNAPSHOT_VERSION and os.environ.get("CASE_CONTROL") != "1":
            path.unlink()
    result = run_command(*replay, ledger_directory, "--from-state", state_path, check=False)
    require_setup(result.returncode == 0 or "remov" in result.stderr, "a failure of the replay concerns the removals", format_result(result))
    return result.returncode != 0 or "not checked" not in result.stderr, f"exit status {result.returncode} with {result.stderr!r}"


run_case(check_behavior, "the removals are checked, or the exit status is not 0")
