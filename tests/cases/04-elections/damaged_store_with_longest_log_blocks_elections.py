"""One damaged store stops three connected nodes after a power loss.

Input: node 2 leads over links that get a delay of 20 ms. All nodes lose power just after it has flushed its store, before its followers learn
that the flush point is committed. Node 2 has also logged one later write. It restarts 3 s before the others, with one inverted byte in a table.
Expected: the nodes elect a leader, and node 2 rebuilds its store (docs/reference/guarantees.md, "Fault model" and "Storage faults").
Actual: nodes 1 and 3 adopt the end of node 2's log as their minimum vote position. Node 2 keeps its replica open, because no peer's store has
reached its flush point. It neither campaigns nor answers log requests, so no write commits and the store is never rebuilt.
--control or CASE_CONTROL=1 omits the inverted byte."""
import os
import secrets
import sys
import time

import harness
from full_disk_with_longest_log_blocks_elections_links import PeerLinks

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]
SNAPSHOT_INTERVAL = 50


def check_behavior():
    cluster = harness.Cluster(3, "--insecure", f"--snapshot-interval={SNAPSHOT_INTERVAL}")
    links = PeerLinks(cluster)
    links.start_nodes(1, 2, 3)
    cluster.require_ready(1, 2, 3)
    cluster.wait_until_signed()
    cluster.run_client("member", "transfer-leader", "2")
    while harness.parse_version(cluster.put_value(f"row/{secrets.token_hex(4)}", secrets.token_hex(2000))) < SNAPSHOT_INTERVAL - 8:
        pass
    version = 0
    while version < SNAPSHOT_INTERVAL - 1:
        # After half a second of this delay the leader would send commit offers, and the followers would flush first.
        if version >= SNAPSHOT_INTERVAL - 3:
            links.delay_seconds.update({(sender_id, receiver_id): 0.02 for sender_id in cluster.node_ids for receiver_id in cluster.node_ids})
        status, content = cluster.send_request(2, "PUT", "/v1/kv/last", b"acknowledged")
        harness.require_setup(status == 200, "status 200 for a write", content)
        version = harness.parse_version(content["transaction_id"])
    links.allow_only()  # The messages in transit are lost with the power.
    body = {"client_id": "gate-17", "request_number": 1, "writes": [{"key": "pending", "value": "1"}]}
    status, content = cluster.send_request(2, "POST", "/v1/transactions?wait=accepted", body)
    harness.require_setup(status == 202, "status 202 for the last write", content)
    time.sleep(0.5)
    cluster.kill_nodes()
    tables = {node_id: list(cluster.get_data_directory(node_id).glob("store/*.sst")) for node_id in cluster.node_ids}
    harness.require_setup(len(tables[2]) > max(len(tables[1]), len(tables[3])), "only node 2 has flushed", tables)
    if not IS_CONTROL:
        path = max(tables[2], key=lambda table: table.stat().st_size)
        harness.invert_byte(path, path.stat().st_size // 2)
    cluster.start_nodes(2, host="rebooted")
    time.sleep(3)  # The scrub starts after 1 s.
    cluster.start_nodes(1, 3, host="rebooted")

    if harness.wait_until(lambda: cluster.send_request(1, "PUT", "/v1/kv/probe?timeout=1s", b"1")[0] == 200, 30, 0.5):
        value = cluster.get_value("last")
        return value == "acknowledged", f"a write commits, and the last acknowledged key has value {value!r}"
    details = {node_id: cluster.get_status(node_id).get("detail") for node_id in cluster.node_ids}
    return False, f"no write commits in 30 s; status: {details}"


harness.run_case(check_behavior, "three connected nodes with one damaged store accept a write")
