"""A node with a wrong checksum in a table's filter block and a peer that is behind the start of its WAL accept no write.

Input: node 3 is down for longer than wal_retention covers. Node 1 stays down, and node 2 restarts with one inverted byte in the filter of a table that no snapshot file links to.
Expected: node 2 rebuilds its store from its intact snapshot files, as for a data block (docs/internals/recovery.md#rebuild), and both nodes accept a write.
Actual: each opening loads the filter in the background, so the damage stops the replica before requestRebuild does, and the local rebuild never starts.
--control or CASE_CONTROL=1 inverts a byte of a data block instead."""
import os
import struct
import sys
import time

import harness

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]
FOOTER_AND_MAGIC_BYTES = 77


def check_behavior():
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
    cluster.put_value("last", "acknowledged")
    cluster.wait_until_signed()
    time.sleep(2)
    cluster.kill_nodes()
    directory = cluster.get_data_directory(2)
    tables = [table for table in directory.glob("store/*.sst") if table.stat().st_nlink == 1]
    harness.require_setup(tables, "a table that no snapshot file links to", tables)
    path = max(tables, key=lambda table: table.stat().st_size)
    filter_offset, filter_bytes = struct.unpack_from("<qq", path.read_bytes()[-FOOTER_AND_MAGIC_BYTES:])
    harness.require_setup(0 < filter_offset < filter_offset + filter_bytes < path.stat().st_size, "a filter inside the table", (filter_offset, filter_bytes))
    harness.invert_byte(path, path.stat().st_size // 2 // 4096 * 4096 if IS_CONTROL else filter_offset + filter_bytes // 2)
    cluster.start_nodes(2)
    harness.require_setup(harness.wait_until((directory / "store-damaged").exists, 20), "node 2 finds the damage", cluster.get_status(2))
    cluster.start_nodes(3)

    has_committed = harness.wait_until(lambda: cluster.send_request(2, "PUT", "/v1/kv/probe?timeout=1s", b"1")[0] == 200, 30, 0.3)
    if not has_committed:
        details = {node_id: cluster.get_status(node_id).get("detail") for node_id in (2, 3)}
        return False, f"no write commits in 30 s; status: {details}"
    harness.require_setup("catching up from peers" in cluster.read_log(3), "node 3 is behind the WAL of node 2", cluster.read_diagnostics(3))
    cluster.start_nodes(1)
    cluster.require_ready(*cluster.node_ids)
    wrong_ids = [node_id for node_id in cluster.node_ids if cluster.send_request(node_id, "GET", "/v1/kv/last")[1].get("value") != "acknowledged"]
    return not wrong_ids, f"a write commits; nodes with a wrong value: {wrong_ids}"


harness.run_case(check_behavior, "a majority with one damaged filter block accepts a write")
