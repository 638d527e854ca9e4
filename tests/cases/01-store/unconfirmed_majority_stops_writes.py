"""After crashes alone, a connected majority consists of unconfirmed copies, and serves nothing.

Input: five nodes, of which at most two are down during any write. Node 5 falls behind the WALs, and returns while nodes 1 and 2 are down.
Writes continue on nodes 3, 4 and 5. Nodes 3 and 4 are then killed, and nodes 1 and 2 return, also behind the WALs. No disk is damaged.
Expected: nodes 1, 2 and 5 are a majority with every committed write, so they accept writes, as commit 1ef112a does.
Actual: all three wait for a confirmation of their copied state. Reads, writes and "member remove" fail until node 3 or 4 returns.
CASE_CONTROL=1 lets node 5 catch up before nodes 1 and 2 stop."""
import os
import time

import harness


def write_value(cluster, node_ids, value):
    return any(cluster.send_request(node_id, "PUT", "/v1/kv/document?timeout=3s", value)[0] == 200 for node_id in node_ids)


def write_beyond_wal_retention(cluster):
    for _ in range(100):
        harness.require_setup(harness.wait_until(lambda: write_value(cluster, [3], b"v" * 400_000), 20), "a write through node 3", "none in 20 s")
    time.sleep(2)


def check_behavior():
    cluster = harness.Cluster(5, "--insecure", "--snapshot-interval=20")
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text('wal_retention = "1 MiB"\n' + path.read_text())
    cluster.start_all_nodes()
    cluster.wait_until_signed()
    cluster.kill_nodes(5)
    write_beyond_wal_retention(cluster)
    if os.environ.get("CASE_CONTROL"):
        cluster.start_nodes(5)
        cluster.require_ready(5)
        cluster.kill_nodes(1, 2)
    else:
        cluster.kill_nodes(1, 2)
        cluster.start_nodes(5)
    write_beyond_wal_retention(cluster)
    cluster.kill_nodes(3, 4)
    cluster.start_nodes(1, 2)
    if harness.wait_until(lambda: write_value(cluster, [1, 2, 5], b"last"), 40, 0.5):
        return True, "a write commits"
    reasons = {node_id: cluster.send_request(node_id, "GET", "/readyz")[1].get("error", {}).get("message") for node_id in (1, 2, 5)}
    removal = cluster.run_client("member", "remove", "3", "--timeout=5s", check=False, kill_after=10)
    return False, f"no write commits in 40 s; /readyz: {reasons}; member remove 3: {harness.format_result(removal)[:200]}"


harness.run_case(check_behavior, "nodes 1, 2 and 5 accept a write")
