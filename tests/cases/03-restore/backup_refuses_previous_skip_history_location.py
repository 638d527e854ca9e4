"""After an upgrade from build 1ef112a, a scheduled `backup --skip-history` is refused for its own location.

Input: a cluster of release 0.1.0 is upgraded to build 1ef112a and finalized. Later, a job of that build starts a new location with --skip-history.
The nodes and the job are then upgraded to this build, and the job runs unchanged. There is no fault.
Expected: exit status 0. "A location that a later build than 0.1.0 has already continued after that step needs neither" (docs/upgrading.md#go-back).
Actual: exit status 1 on every run, "this run would keep release 0.1.0 from restoring or continuing the backups in the location", although that
release can do neither. The command looks for the upgrade record, which --skip-history omitted.
CASE_CONTROL=1 omits --skip-history."""
import os
import sys

import harness

NEW_BINARY = sys.argv[-1]
BACKUP_FLAGS = [] if os.environ.get("CASE_CONTROL") == "1" else ["--skip-history"]


def get_binary(variable):
    harness.require_setup(os.environ.get(variable), f"a path in {variable}", None)
    return os.environ[variable]


def upgrade_nodes(cluster, binary):
    cluster.stop_nodes()
    sys.argv[1] = binary
    cluster.start_all_nodes()


def check_behavior():
    sys.argv[1] = get_binary("LEDGERKV_TEST_OLD_BINARY")
    cluster = harness.start_cluster(1, "--chunk-size=16KiB", "--snapshot-interval=100")
    cluster.import_rows("first", 200)
    upgrade_nodes(cluster, get_binary("LEDGERKV_TEST_VERSION_2_BINARY"))
    cluster.run_client("upgrade", "finalize")
    cluster.import_rows("second", 1000)
    cluster.wait_until_signed()
    location = cluster.create_backup(*BACKUP_FLAGS)
    upgrade_nodes(cluster, NEW_BINARY)
    cluster.put_value("container", "new")
    result = cluster.run_client("backup", location, *BACKUP_FLAGS, check=False)
    return result.returncode == 0, f"the job has {harness.format_result(result)}"


harness.run_case(check_behavior, "the job continues the location that it started after the finalize step")
