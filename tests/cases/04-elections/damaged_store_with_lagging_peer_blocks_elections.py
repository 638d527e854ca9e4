"""A node with a damaged store and a lagging peer elect no leader.

Input: node 3 misses a flush, node 1 stays down, and node 2 restarts with one inverted byte in a table.
Expected: nodes 2 and 3 accept a write, and node 2 rebuilds its store (docs/reference/guarantees.md, "Storage faults").
Actual: node 2 does not campaign, refuses its vote to the shorter log, and finds no peer to rebuild from.
--control or CASE_CONTROL=1 omits the inverted byte."""
import os
import secrets
import sys
import time

import harness

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=50")
    cluster.wait_until_signed()
    cluster.kill_nodes(3)
    expected = {f"row-{index}": secrets.token_hex(2000) for index in range(70)}
    for key, value in expected.items():
        cluster.put_value(key, value)
    cluster.wait_until_signed()
    time.sleep(1)
    cluster.kill_nodes()
    directory = cluster.get_data_directory(2)
    if not IS_CONTROL:
        path = max(directory.glob("store/*.sst"), key=lambda table: table.stat().st_size)
        harness.invert_byte(path, path.stat().st_size // 2)
    cluster.start_nodes(2)
    harness.require_setup(IS_CONTROL or harness.wait_until((directory / "store-damaged").exists, 20), "node 2 finds the damage", cluster.get_status(2))
    cluster.start_nodes(3)

    if not harness.wait_until(lambda: cluster.send_request(3, "PUT", "/v1/kv/probe?timeout=1s", b"1")[0] == 200, 30, 0.3):
        details = {node_id: cluster.get_status(node_id).get("detail") for node_id in (2, 3)}
        return False, f"no write commits in 30 s; status: {details}"
    if not harness.wait_until(lambda: not (directory / "store-damaged").exists(), 30):
        return False, f"node 2 does not rebuild its store: {cluster.get_status(2)}"
    cluster.start_nodes(1)  # Node 2 serves once a majority has confirmed its copy.
    cluster.require_ready(2)
    wrong_keys = [key for key, value in expected.items() if cluster.send_request(2, "GET", f"/v1/kv/{key}")[1].get("value") != value]
    return not wrong_keys, f"a write commits; keys with a wrong value: {wrong_keys}"


harness.run_case(check_behavior, "a majority with one damaged store accepts a write")
