"""A hung archive delays the repair of a chunk that both peers have on their disks.

Input: node 3 has a larger local_retention than its peers, and lacks five old chunks that they have pruned. The S3 server then hangs,
and one byte of a recent chunk of node 3 is inverted.
Expected: node 3 repairs the recent chunk from a peer, since the peers with a file "precede every read of an archive, which may hang".
Actual: repairs run one at a time, oldest first. Each old chunk waits for the archive, and reads of the recent one get 503 meanwhile.
CASE_CONTROL=1 leaves the server working."""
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
    recent_path = next(path for path in paths if b"recent-value" in path.read_bytes())
    for path in paths[:10:2]:
        path.unlink()
    if os.environ.get("CASE_CONTROL") != "1":
        server.before_request = lambda *_: time.sleep(harness.CASE_TIMEOUT_SECONDS)
    cluster.start_nodes(3)
    cluster.require_ready(3)
    time.sleep(2)
    harness.invert_byte(recent_path, recent_path.read_bytes().index(b"recent-value"))
    passed = harness.wait_until(lambda: cluster.send_request(3, "GET", "/v1/history/recent")[0] == 200, 50, 0.5)
    return passed, f"the history has status {cluster.send_request(3, 'GET', '/v1/history/recent')[0]}, and node 3 has the alarms {cluster.get_status(3).get('alarms')}"


harness.run_case(check_behavior, "node 3 serves the recent record within 50 s")
