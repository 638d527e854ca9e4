"""A hung archive prevents the repair of missing chunks that both peers have, if the missing range starts with a pruned one.

Input: node 3 has a larger local_retention than its peers. It loses adjacent chunks, of which the peers have pruned only the oldest. The S3 server hangs.
Expected: node 3 copies the others from a peer, as in hung_archive_delays_repair_from_peer.
Actual: the range is one damage report, and its repair ends at the first chunk without a source. Reads of the later ones fail.
CASE_CONTROL=1 deletes only the chunks that the peers have."""
import os
import time

import harness
from pruned_read_ignores_timeout_s3 import S3Server


def check_behavior():
    server = S3Server()
    cluster = harness.Cluster(3, "--insecure", "--chunk-size=16KiB", "--snapshot-interval=20")
    for node_id in cluster.node_ids:
        with open(cluster.get_node_directory(node_id) / "config.toml", "a") as file:
            file.write(f'\n[archive]\nlocation = "{server.location}"\nlocal_retention = "{"1 GiB" if node_id == 3 else "256 KiB"}"\n')
    cluster.start_all_nodes()
    cluster.import_rows("old", 1500)
    version = cluster.wait_until_signed()
    cluster.write_until_pruned(version)
    harness.require_setup(harness.wait_until(lambda: cluster.get_status(2)["archive"]["pruned_version"] >= version, 20), f"node 2 prunes version {version}", None)
    cluster.put_value("recent", "recent-value")
    cluster.import_rows("new", 500)
    cluster.wait_until_signed()
    cluster.stop_nodes(3)
    paths = sorted(cluster.get_data_directory(3).glob("ledger/*.chunk"))
    recent_index = next(index for index, path in enumerate(paths) if b"recent-value" in path.read_bytes())
    harness.require_setup((cluster.get_data_directory(1) / "ledger" / paths[recent_index].name).exists(), "node 1 has the recent chunk", None)
    for path in paths[recent_index if os.environ.get("CASE_CONTROL") == "1" else 5:recent_index + 1]:
        path.unlink()
    server.before_request = lambda *_: time.sleep(harness.CASE_TIMEOUT_SECONDS)
    cluster.start_nodes(3)
    cluster.require_ready(3)
    passed = harness.wait_until(lambda: cluster.send_request(3, "GET", "/v1/history/recent?timeout=2s")[0] == 200, 50, 0.5)
    statuses = [cluster.send_request(node_id, "GET", "/v1/history/recent?timeout=2s")[0] for node_id in cluster.node_ids]
    return passed, f"the history has the statuses {statuses}, and node 3 has the alarms {cluster.get_status(3).get('alarms')}"


harness.run_case(check_behavior, "node 3 serves the recent record within 50 s")
