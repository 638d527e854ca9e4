"""`recover` fails with every flag if the archive ends with a checkpoint record in place of a survivor's uncommitted write.

Input: default sizes. Leader 3 commits a write, and is cut off before its checkpoint, with another write in its log. Nodes 1 and 2 sign and archive
that checkpoint, stay idle and are lost. `recover` gets node 3 and the archive.
Expected: the command succeeds, at least with --prefer or --accept-loss (docs/operations/backup.md).
Actual: it reports that the log of node 3 conflicts with itself.
CASE_CONTROL=1 sends no write to the cut-off leader."""
import os
import time

import harness
from recover_drops_acknowledged_write_of_survivor_links import PeerLinks


def check_behavior():
    archive_directory = harness.create_directory("archive")
    cluster = harness.Cluster(3, "--insecure", "--archive", archive_directory)
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    harness.require_setup(harness.wait_until(lambda: cluster.run_client("member", "transfer-leader", 3, check=False).returncode == 0, 20), "node 3 leads", None)
    cluster.wait_until_signed()
    cluster.put_value("container", "held by B")
    links.allow_only((1, 2))
    if os.environ.get("CASE_CONTROL") != "1":
        cluster.send_request(3, "PUT", "/v1/kv/uncommitted", "1", timeout=0.3)
    time.sleep(8)
    cluster.kill_nodes()
    survivor = cluster.get_data_directory(3)
    for flags in ([], ["--prefer", survivor], ["--accept-loss"], ["--include-unsigned"], ["--prefer", survivor, "--accept-loss"]):
        result = harness.run_command("recover", survivor, "--history", archive_directory, *flags, "--dry-run",
                                     *cluster.get_trust_flags(), "--output-dir", cluster.directory / "recovered", check=False)
        if result.returncode == 0:
            break
    return result.returncode == 0, f"with the flags {list(map(str, flags))}, recover has {harness.format_result(result)}"


if __name__ == "__main__":
    harness.run_case(check_behavior, "recover succeeds with one combination of flags")
