"""A node with the longest log and one working link stops four connected nodes from electing a leader.

Input: five nodes. Nodes 2 and 3 reboot while leader 1 is cut off and logs one write. Afterwards node 1 reaches only node 2.
Expected: nodes 2 to 5 are connected and have completed their recovery queries, so they accept writes (docs/reference/guarantees.md#fault-model).
Actual: node 2 adopts the end of node 1's log as its minimum vote position, and node 3 adopts it from node 2. Node 1 cannot win an
election, and its open replica does not answer the log requests of node 2.
--control or CASE_CONTROL=1 omits that write."""
import itertools
import os
import sys
import time

import harness
from full_disk_with_longest_log_blocks_elections_links import PeerLinks

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]


def check_behavior():
    cluster = harness.Cluster(5, "--insecure")
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    cluster.run_client("member", "transfer-leader", "1")
    cluster.wait_until_signed()
    time.sleep(1.5)

    links.allow_only((4, 5))
    if not IS_CONTROL:
        body = {"client_id": "gate-17", "request_number": 1, "writes": [{"key": "pending", "value": "1"}]}
        status, content = cluster.send_request(1, "POST", "/v1/transactions?wait=accepted", body)
        harness.require_setup(status == 202, "status 202 for the last write", content)
    cluster.kill_nodes(2, 3)
    has_stepped_down = harness.wait_until(lambda: cluster.get_status(1)["role"] != "leader", 20)
    harness.require_setup(has_stepped_down, "node 1 steps down", cluster.get_status(1))
    links.allow_only((1, 2), *itertools.combinations((2, 3, 4, 5), 2))
    links.start_nodes(2, 3, host="rebooted")
    have_rejoined = harness.wait_until(lambda: all(cluster.read_log(node_id).count("msg=rejoined") == 2 for node_id in (2, 3)), 20)
    harness.require_setup(have_rejoined, "nodes 2 and 3 complete their recovery queries", cluster.get_status(3).get("detail"))

    if harness.wait_until(lambda: cluster.send_request(4, "PUT", "/v1/kv/probe?timeout=1s", b"1")[0] == 200, 30, 0.5):
        return True, "a write commits"
    details = {node_id: cluster.get_status(node_id).get("detail") for node_id in cluster.node_ids}
    return False, f"no write commits in 30 s; status: {details}"


harness.run_case(check_behavior, "four connected nodes accept a write")
