"""No flag makes `recover` keep the archive's unsigned records if the survivor is the previous leader.

Input: leader 3 is cut off with one uncommitted write. Nodes 1 and 2 elect a leader, acknowledge writes, archive a chunk with them, and are lost
before the archive has their checkpoint. `recover --include-unsigned` gets node 3 and the archive.
Expected: "`--include-unsigned` keeps them" (docs/operations/backup.md), if necessary with the flag that the error names.
Actual: the command reports that the log of node 3 conflicts with itself, and names --prefer, which fails in the same way.
CASE_CONTROL=1 sends no write to the cut-off leader."""
import concurrent.futures
import json
import os
import time

import harness
from recover_drops_acknowledged_write_of_survivor_links import PeerLinks


def check_behavior():
    archive_directory = harness.create_directory("archive")
    cluster = harness.Cluster(3, "--insecure", "--chunk-size=65536", "--archive", archive_directory)
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    harness.require_setup(harness.wait_until(lambda: cluster.run_client("member", "transfer-leader", 3, check=False).returncode == 0, 20), "node 3 leads", None)
    cluster.wait_until_signed()
    time.sleep(4)
    links.delay_seconds.update({(1, 2): 0.1, (2, 1): 0.1})
    links.allow_only((1, 2))
    if os.environ.get("CASE_CONTROL") != "1":
        cluster.send_request(3, "PUT", "/v1/kv/uncommitted", "1", timeout=0.3)
    harness.require_setup(harness.wait_until(lambda: cluster.get_status().get("leader_id") in (1, 2), 20), "node 1 or 2 leads", None)
    cluster.get_value("marker")
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        transaction_ids = sorted(executor.map(lambda index: cluster.put_value(f"container/{index}", "v" * 20000), range(4)), key=harness.parse_version)
    harness.require_setup(harness.wait_until(lambda: list(archive_directory.rglob("*.chunk")), 10, 0.005), "an archived chunk", None)
    cluster.kill_nodes()
    survivor = cluster.get_data_directory(3)
    for flags in ([], ["--prefer", survivor], ["--prefer", survivor, "--accept-loss"]):
        result = harness.run_command("recover", survivor, "--history", archive_directory, "--include-unsigned", *flags, "--dry-run", "--json",
                                     *cluster.get_trust_flags(), "--output-dir", cluster.directory / "recovered", check=False)
        if result.returncode == 0:
            kept_id = json.loads(result.stdout)["parent"]["transaction_id"]
            return harness.parse_version(kept_id) >= harness.parse_version(transaction_ids[2]), f"it keeps {kept_id} of {transaction_ids}"
    return False, f"{transaction_ids} were acknowledged, and recover has {harness.format_result(result)}"


if __name__ == "__main__":
    harness.run_case(check_behavior, "recover --include-unsigned keeps the archived writes")
