"""Repeated log requests multiply the traffic of a log copy, so four connected nodes elect no leader.

Input: five nodes. Node 2 is down during 12 MB of writes. Nodes 2 and 3 reboot while leader 1 is cut off and logs one more write.
Afterwards node 1 reaches only node 2, at 1.25 MB/s.
Expected: node 2 copies the log in about 10 s, and nodes 2 to 5 then accept writes (docs/reference/guarantees.md#fault-model).
Actual: each campaign timeout sends another request, and each answer causes the next one, so the source sends ever more duplicates of each part.
--control or CASE_CONTROL=1 omits the rate limit."""
import itertools
import os
import secrets
import sys
import time

import harness
from full_disk_with_longest_log_blocks_elections_links import PeerLinks

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]
BYTES_PER_SECOND = 1_250_000
ROW_COUNT = 120
TIMEOUT_SECONDS = 60


def check_behavior():
    cluster = harness.Cluster(5, "--insecure")
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    cluster.run_client("member", "transfer-leader", "1")
    cluster.wait_until_signed()
    cluster.kill_nodes(2)
    for index in range(ROW_COUNT):
        cluster.put_value(f"row/{index}", secrets.token_hex(50_000))
    cluster.run_client("member", "transfer-leader", "1")
    cluster.wait_until_signed()
    time.sleep(1.5)

    links.allow_only((4, 5))
    body = {"client_id": "gate-17", "request_number": 1, "writes": [{"key": "pending", "value": "1"}]}
    status, content = cluster.send_request(1, "POST", "/v1/transactions?wait=accepted", body)
    harness.require_setup(status == 202, "status 202 for the last write", content)
    cluster.kill_nodes(3)
    has_stepped_down = harness.wait_until(lambda: cluster.get_status(1)["role"] != "leader", 20)
    harness.require_setup(has_stepped_down, "node 1 steps down", cluster.get_status(1))
    if not IS_CONTROL:
        links.bytes_per_second[1, 2] = BYTES_PER_SECOND
    links.forwarded_bytes[1, 2] = 0
    links.allow_only((1, 2), *itertools.combinations((2, 3, 4, 5), 2))
    links.start_nodes(2, 3, host="rebooted")
    have_rejoined = harness.wait_until(lambda: all(cluster.read_log(node_id).count("msg=rejoined") == 2 for node_id in (2, 3)), 20)
    harness.require_setup(have_rejoined, "nodes 2 and 3 complete their recovery queries", cluster.get_status(3).get("detail"))

    start_time = time.monotonic()
    has_committed = harness.wait_until(lambda: cluster.send_request(4, "PUT", "/v1/kv/probe?timeout=1s", b"1")[0] == 200, TIMEOUT_SECONDS, 0.5)
    return has_committed, (f"a write commits: {has_committed} after {time.monotonic() - start_time:.0f} s; node 1 sent "
                           f"{links.forwarded_bytes[1, 2] / 1e6:.0f} MB to node 2; status of node 2: {cluster.get_status(2).get('detail')}")


harness.run_case(check_behavior, "four connected nodes accept a write")
