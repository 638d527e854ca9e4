"""While one of three nodes is down, a lost snapshot file is never repaired, and backups fail.

Input: three nodes. Node 1 is down. One delta in snapshots/ of node 2 is deleted, and node 2 is restarted. Node 3 has an intact copy.
Expected: node 2 replaces the file from node 3, and a backup through node 3 succeeds, as in commit 1ef112a.
Actual: node 2 refuses each copy because node 1 cannot confirm it. It cannot hash that state meanwhile, so the backup fails.
CASE_CONTROL=1 leaves node 1 running."""
import os
import time

import harness


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=20")
    for index in range(130):
        cluster.put_value(f"row/{index % 7}", "v" * 3000)
    time.sleep(2)
    if not os.environ.get("CASE_CONTROL"):
        cluster.kill_nodes(1)
    cluster.stop_nodes(2)
    delta_path = sorted(cluster.get_data_directory(2).glob("snapshots/*.delta"))[1]
    delta_path.unlink()
    cluster.start_nodes(2)
    cluster.require_ready(2, 3)
    is_repaired = harness.wait_until(delta_path.exists, 30)
    backup = harness.run_command("backup", harness.create_directory("backup"), *cluster.get_endpoint_flags(3), check=False, kill_after=40)
    return is_repaired and backup.returncode == 0, (f"repaired within 30 s: {is_repaired}; alarms: {cluster.get_status(2).get('alarms')}; "
                                                    f"backup: {harness.format_result(backup)[:420]}")


harness.run_case(check_behavior, "node 2 replaces the delta, and a backup succeeds")
