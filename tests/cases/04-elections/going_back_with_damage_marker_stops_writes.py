"""A node that goes back to 0.2.0 with this release's damage marker never rebuilds from its own files, so a majority accepts no write.

Input: three nodes at cluster version 2. Node 3 is down for longer than wal_retention covers, and node 1 stays down. Node 2 starts with this release and one
inverted byte in a table that no snapshot file links to. It records the damage, is killed, and starts with 0.2.0, as does node 3.
Expected: "any node can go back" (docs/operations/upgrading.md). Node 2 rebuilds its store from its snapshot files, as either release does alone, and a write commits.
Actual: 0.2.0 finds no rejected block in the JSON marker, so each of the two nodes waits for a copy of the other's store.
CASE_CONTROL=1 lets 0.2.0 record the damage. The case needs LEDGERKV_TEST_PREVIOUS_BINARY."""
import os
import sys
import time

import harness


def check_behavior() -> tuple[bool, str]:
    current_binary, previous_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY", "")
    harness.require_setup(previous_binary, "LEDGERKV_TEST_PREVIOUS_BINARY", "it is unset")
    sys.argv[1] = previous_binary
    cluster = harness.Cluster(3, "--insecure", "--snapshot-interval=50")
    for node_id in cluster.node_ids:
        path = cluster.get_node_directory(node_id) / "config.toml"
        path.write_text('wal_retention = "1 MiB"\n' + path.read_text())
    cluster.start_all_nodes()
    cluster.run_client("member", "transfer-leader", "1")
    cluster.kill_nodes(3)
    for _ in range(40):
        is_written = harness.wait_until(lambda: cluster.send_request(1, "PUT", "/v1/kv/large", os.urandom(600_000))[0] == 200, 20)
        harness.require_setup(is_written, "a write commits within 20 s", cluster.get_status())
    cluster.import_rows("rows", 3000)
    cluster.wait_until_signed()
    time.sleep(2)
    cluster.kill_nodes()
    directory = cluster.get_data_directory(2)
    tables = [table for table in directory.glob("store/*.sst") if table.stat().st_nlink == 1]
    harness.require_setup(tables, "a table that no snapshot file links to", tables)
    path = max(tables, key=lambda table: table.stat().st_size)
    harness.invert_byte(path, path.stat().st_size // 2 // 4096 * 4096)  # The first byte of a page is no padding.
    sys.argv[1] = previous_binary if os.environ.get("CASE_CONTROL") == "1" else current_binary
    cluster.start_nodes(2)
    harness.require_setup(harness.wait_until((directory / "store-damaged").exists, 20, 0.002), "node 2 finds the damage", cluster.get_status(2))
    cluster.kill_nodes(2)
    sys.argv[1] = previous_binary
    cluster.start_nodes(2, 3)
    has_committed = harness.wait_until(lambda: cluster.send_request(2, "PUT", "/v1/kv/probe?timeout=1s", b"1")[0] == 200, 45, 0.3)
    return has_committed, "a write commits" if has_committed else f"no write commits in 45 s; node 2 reports {cluster.get_status(2).get('detail')!r}"


harness.run_case(check_behavior, "a majority with one damaged store accepts a write")
