"""A log copy restarts at the commit index after each reconnection, so a flapping link never carries an uncommitted tail.

Input: that of flapping_link_stalls_log_copy, but node 1 has 3 or more uncommitted writes of 700 kB, and its link to node 2 carries 800 kB/s.
Expected: each part fits between two cuts, so node 2 completes the copy, and nodes 2 to 5 accept writes (docs/reference/guarantees.md#fault-model).
Actual: each retry requests the entries after the commit index, so node 2 receives the same parts again and again.
--control or CASE_CONTROL=1 omits the cuts."""
import base64
import http.client
import itertools
import json
import os
import secrets
import sys
import time

import harness
from full_disk_with_longest_log_blocks_elections_links import PeerLinks, start_thread

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]
BYTES_PER_SECOND = 800_000
ROW_COUNT = 2
PENDING_WRITE_COUNT = 12
TIMEOUT_SECONDS = 70
MAJORITY_PAIRS = tuple(itertools.combinations((2, 3, 4, 5), 2))


def cut_link_repeatedly(links):
    while True:
        time.sleep(2)
        links.allow_only(*MAJORITY_PAIRS)
        time.sleep(0.3)
        links.allow_only((1, 2), *MAJORITY_PAIRS)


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

    connections = []
    for index in range(PENDING_WRITE_COUNT):
        body = json.dumps({"client_id": f"gate-{index}", "request_number": 1, "writes": [{"key": f"pending/{index}", "value_base64": base64.b64encode(os.urandom(700_000)).decode()}]}).encode()
        connections.append(http.client.HTTPConnection("127.0.0.1", cluster.client_ports[1], timeout=15))
        connections[-1].request("POST", "/v1/transactions?wait=accepted", body[:-1], {"Content-Type": "application/json", "Content-Length": str(len(body))})
    time.sleep(1)
    links.allow_only((4, 5))
    for connection in connections:
        connection.send(b"}")
        time.sleep(0.03)  # Simultaneous writes share an entry, which does not fit between two cuts.
    statuses = [connection.getresponse().status for connection in connections]
    harness.require_setup(statuses.count(202) >= 3, "status 202 for 3 writes", statuses)
    cluster.kill_nodes(3)
    has_stepped_down = harness.wait_until(lambda: cluster.get_status(1)["role"] != "leader", 20)
    harness.require_setup(has_stepped_down, "node 1 steps down", cluster.get_status(1))
    links.bytes_per_second[1, 2] = BYTES_PER_SECOND
    links.forwarded_bytes[1, 2] = 0
    links.allow_only((1, 2), *MAJORITY_PAIRS)
    links.start_nodes(2, 3, host="rebooted")
    have_rejoined = harness.wait_until(lambda: all(cluster.read_log(node_id).count("msg=rejoined") == 2 for node_id in (2, 3)), 20)
    harness.require_setup(have_rejoined, "nodes 2 and 3 complete their recovery queries", cluster.get_status(3).get("detail"))

    if not IS_CONTROL:
        start_thread(cut_link_repeatedly, links)
    start_time = time.monotonic()
    has_committed = harness.wait_until(lambda: cluster.send_request(4, "PUT", "/v1/kv/probe?timeout=1s", b"1")[0] == 200, TIMEOUT_SECONDS, 0.5)
    return has_committed, (f"a write commits: {has_committed} after {time.monotonic() - start_time:.0f} s; node 1 sent "
                           f"{links.forwarded_bytes[1, 2] / 1e6:.0f} MB to node 2; status of node 2: {cluster.get_status(2).get('detail')}")


harness.run_case(check_behavior, "four connected nodes accept a write")
