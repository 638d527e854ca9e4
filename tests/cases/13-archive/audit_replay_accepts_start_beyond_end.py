#!/usr/bin/env python3
"""audit replay --from VERSION succeeds on a copy that ends long before that version.

Input: a backup of about 300 versions. The auditor replays it from version 99,999. CASE_CONTROL=1 also passes --to 99999.
Expected: exit status 1, "if the copy ends before --to or before the predecessor of --from" (docs/operations/audit.md), as from export, members and verify.
Actual: exit status 0, although no selected record was checked. With --quiet the stale copy passes the job unnoticed."""
import os

from harness import format_result, run_case, run_command, start_cluster


def check_behavior():
    cluster = start_cluster(1, "--insecure", "--snapshot-interval=100")
    cluster.import_rows("row", 300)
    cluster.wait_until_signed()
    end_flags = ["--to", 99999] if os.environ.get("CASE_CONTROL") == "1" else []
    result = run_command("audit", "replay", "--archive", cluster.create_backup(), *cluster.get_trust_flags(), "--from", 99999, *end_flags, "--quiet", check=False)
    return result.returncode == 1, format_result(result)


run_case(check_behavior, "exit status 1")
