"""With one of three nodes down, one damaged table leaves both running nodes unconfirmed, and the cluster serves nothing.

Input: three nodes. Node 3 falls behind the WALs, and catches up from node 2 while node 1 is down. One byte of
the newest delta of node 2 is then inverted, and node 2 is restarted. It is the only damaged disk.
Expected: node 2 repairs its store from node 3, and writes continue, as in commit 1ef112a.
Actual: both nodes wait for node 1 to confirm their copied state. Reads, writes and "member remove 1" fail until node 1 returns.
CASE_CONTROL=1 lets node 3 catch up before node 1 stops."""
import os
import time

import harness


def write_value(cluster, node_ids, value, key="document"):
    return any(cluster.send_request(node_id, "PUT", f"/v1/kv/{key}?timeout=3s", value)[0] == 200 for node_id in node_ids)


def write_values(cluster, count, value, key="document"):
    for _ in range(count):
        harness.require_setup(harness.wait_until(lambda: write_value(cluster, [2], value, key), 25), "a write through node 2", "none in 25 s")


def check_behavior(inject_fault=harness.Cluster.kill_nodes):
    cluster = harness.Cluster(3, "--insecure", "--snapshot-interval=20")
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text('wal_retention = "1 MiB"\n' + path.read_text())
    cluster.start_all_nodes()
    cluster.wait_until_signed()
    cluster.kill_nodes(3)
    write_values(cluster, 100, b"v" * 400_000)
    time.sleep(2)
    if os.environ.get("CASE_CONTROL"):
        cluster.start_nodes(3)
        cluster.require_ready(3)
        inject_fault(cluster, 1)
    else:
        inject_fault(cluster, 1)
        cluster.start_nodes(3)
    value = os.urandom(20_000)
    write_values(cluster, 1, value, "container")
    write_values(cluster, 25, b"small")
    time.sleep(2)
    cluster.stop_nodes(2)
    data_directory = cluster.get_data_directory(2)
    paths = {path.stat().st_ino: path for name in ("snapshots", "store") for path in (data_directory / name).rglob("*")
             if path.is_file() and value[:1000] in path.read_bytes()}
    harness.require_setup(paths, "a table with the value", "none")
    for path in paths.values():
        harness.invert_byte(path, path.read_bytes().index(value[:1000]) + 100)
    cluster.start_nodes(2)
    harness.wait_until(lambda: cluster.send_request(2, "GET", "/v1/kv/container?timeout=2s") and "store must be rebuilt" in cluster.read_log(2), 20)
    harness.require_setup("store must be rebuilt" in cluster.read_log(2), "node 2 finds the damage", cluster.read_diagnostics(2)[-300:])
    if harness.wait_until(lambda: write_value(cluster, [2, 3], b"last"), 40, 0.5):
        return True, f"a write commits; damaged files: {len(paths)}"
    reasons = {node_id: cluster.send_request(node_id, "GET", "/readyz")[1].get("error", {}).get("message") for node_id in (2, 3)}
    removal = cluster.run_client("member", "remove", "1", "--timeout=5s", check=False, kill_after=10)
    return False, f"no write commits in 40 s; damaged files: {len(paths)}; /readyz: {reasons}; member remove 1: {harness.format_result(removal)[:200]}"


if __name__ == "__main__":
    harness.run_case(check_behavior, "nodes 2 and 3 accept a write")
