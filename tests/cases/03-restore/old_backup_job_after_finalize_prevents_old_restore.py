"""A backup job of 0.2.0 that runs after the finalize step makes its location unrestorable by release 0.2.0.

Input: a cluster of 0.2.0 is backed up, upgraded and finalized. The scheduled job, still of 0.2.0, runs once more to the same location.
Release 0.2.0 then restores that location, with and without --to at the version of the first backup.
Expected: one of the restores succeeds. It is also correct if the second backup fails and leaves the location restorable.
Actual: with release 0.1.0, both failed with "corrupt ledger data".
CASE_CONTROL=1 omits the second backup. The case needs LEDGERKV_TEST_PREVIOUS_BINARY.
"""
import os
import re
import sys

import harness

NEW_BINARY = sys.argv[-1]


def select_binary(path):
    sys.argv[1] = path


def check_behavior():
    old_binary = os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY")
    harness.require_setup(old_binary, "the path of release 0.2.0 in LEDGERKV_TEST_PREVIOUS_BINARY", old_binary)
    select_binary(old_binary)
    cluster = harness.start_cluster(3)
    cluster.import_rows("before", 20)
    version = harness.parse_version(cluster.put_value("last-before", "1"))
    location = cluster.create_backup()

    select_binary(NEW_BINARY)
    for node_id in cluster.node_ids:
        cluster.stop_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_ready(*cluster.node_ids)
    is_finalized = harness.wait_until(lambda: cluster.run_client("upgrade", "finalize", check=False).returncode == 0, 20, 1)
    harness.require_setup(is_finalized, "the upgrade is finalized", cluster.get_status())
    cluster.import_rows("after", 20)
    if os.environ.get("CASE_CONTROL") != "1":
        select_binary(old_binary)
        cluster.run_client("backup", location, check=False)
    cluster.kill_nodes()

    select_binary(old_binary)
    results = [cluster.run_restore(location, "--dry-run", *flags, check=False) for flags in (["--to", version], [])]
    is_restored = any(result.returncode == 0 and int(re.search(r"through \d+\.(\d+)", result.stdout)[1]) >= version for result in results)
    return is_restored, f"with --to {version}: {harness.format_result(results[0])}; without: {harness.format_result(results[1])}"


harness.run_case(check_behavior, "release 0.2.0 restores the backup from before the upgrade")
