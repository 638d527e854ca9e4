"""Until an upgrade is finalized, a ledger that release 0.2.0 restored refuses every import of a current client.

Input: release 0.2.0 restores a ledger. All nodes are upgraded, and the finalize step is pending. The current binary runs "import".
CASE_CONTROL=1 leaves out the restore. The case needs LEDGERKV_TEST_PREVIOUS_BINARY.
Expected: the rows commit, as in a ledger that was never restored.
Actual: upgrade_required, until the operator takes the step that cannot be undone."""
import os
import sys

from harness import format_result, format_rows, require_setup, run_case, start_cluster


def check_behavior() -> tuple[bool, str]:
    current_binary, previous_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY")
    require_setup(previous_binary, "LEDGERKV_TEST_PREVIOUS_BINARY names release 0.2.0", None)
    sys.argv[1] = str(previous_binary)
    cluster = start_cluster(3, "--insecure")
    cluster.wait_until_signed()
    if os.environ.get("CASE_CONTROL") != "1":
        cluster.run_restore(cluster.create_backup(), "--insecure")
        cluster.start_restored_cluster()
    sys.argv[1] = current_binary
    for node_id in cluster.node_ids:
        cluster.stop_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_ready(*cluster.node_ids)
    result = cluster.run_client("import", "-", input_text=format_rows("container", 3), check=False)
    require_setup(result.returncode == 0 or "upgrade" in result.stderr, "a failure of import concerns the upgrade", format_result(result))
    return result.returncode == 0, f"import has {format_result(result)}"


run_case(check_behavior, "exit status 0 from import")
