"""backup reports a first restorable version that restore refuses, after two members were replaced.

Input: a ledger from "restore --skip-history" is backed up with default flags. Two of its three nodes are replaced, and it is backed up again.
Expected: every version from first_restorable_version of the second run on is restorable (docs/operations/backup.md#earlier-records).
Actual: the run still reports the first run's snapshot. restore refuses each version before the second run's snapshot,
because the first is "signed by 1 of the 3 current voters"; only --accept-unsigned-state restores them.
CASE_CONTROL=1 leaves out the replacements."""
import json
import os

import harness


def replace_member(cluster, old_id):
    new_id = max(cluster.client_ports) + 1
    cluster.run_client("member", "replace", old_id, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(new_id))
    cluster.start_nodes(new_id)
    cluster.node_ids = [node_id for node_id in cluster.node_ids if node_id != old_id] + [new_id]
    cluster.run_client("member", "list", "--wait=30s")
    cluster.kill_nodes(old_id)


def import_rows(cluster, prefix):
    cluster.run_client("import", "-", "--after-restore", input_text=harness.format_rows(prefix, 300))


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure", "--chunk-size=16KiB", "--snapshot-interval=200")
    cluster.import_rows("parent", 500)
    cluster.run_restore(cluster.create_backup(), "--skip-history", "--insecure")
    cluster.start_restored_cluster()
    import_rows(cluster, "early")
    location = cluster.create_backup()
    if os.environ.get("CASE_CONTROL") != "1":
        for node_id in (3, 2):
            replace_member(cluster, node_id)
    import_rows(cluster, "late")
    first_version = json.loads(cluster.run_client("backup", location, "--json").stdout)["first_restorable_version"]
    result = cluster.run_restore(location, "--dry-run", "--insecure", "--to", first_version, output_name="second", check=False)
    return result.returncode == 0, f"backup reports version {first_version}, and its restore has {harness.format_result(result)}"


harness.run_case(check_behavior, "the version that backup reports as the first restorable one is restorable")
