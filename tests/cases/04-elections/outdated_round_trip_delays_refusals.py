"""A follower keeps an outdated round trip while 0.2.0 leads, and holds requests for seconds once it cannot send.

Input: three nodes, of which node 2 runs 0.2.0. The round trip of node 3 rises to 3 s, the leadership passes from node 1 to node 2, and the delay ends.
20 s later, all traffic from node 3 is cut.
Expected: node 3 refuses a write in about 250 ms (docs/internals/failure-detection.md#relaying); the limit is 2 s.
Actual with 0.2.0-dev, which is now refused: the leader answers no Ping, and the estimate never expires, so node 3 holds the write for 6 s.
--control or CASE_CONTROL=1 omits the transfer."""
import os
import sys
import time

import harness
from full_disk_with_longest_log_blocks_elections_links import PeerLinks

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]
DELAY_SECONDS = 1.5
MAX_REFUSAL_SECONDS = 2


def check_behavior():
    current_binary, earlier_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY")
    harness.require_setup(earlier_binary, "LEDGERKV_TEST_PREVIOUS_BINARY is set", earlier_binary)
    sys.argv[1] = earlier_binary
    cluster = harness.Cluster(3, "--insecure")
    links = PeerLinks(cluster)
    links.start_nodes(2)
    sys.argv[1] = current_binary
    links.start_nodes(1, 3)
    cluster.require_ready(*cluster.node_ids)
    cluster.run_client("member", "transfer-leader", "1")
    cluster.put_value("container", "0")
    for step_index in range(1, 21):
        for peer_id in (1, 2):
            links.delay_seconds[peer_id, 3] = links.delay_seconds[3, peer_id] = DELAY_SECONDS * step_index / 20
        time.sleep(0.3)
    time.sleep(10)
    if not IS_CONTROL:
        harness.run_command("member", "transfer-leader", "2", *cluster.get_endpoint_flags(1, 2))
    time.sleep(4)
    links.delay_seconds.clear()
    time.sleep(20)
    harness.require_setup(cluster.get_status(3)["leader_id"] == (1 if IS_CONTROL else 2), "the leader is unchanged", cluster.get_status(3))
    links.blocked_directions = {(3, 1), (3, 2)}
    start_time = time.monotonic()
    status = cluster.send_request(3, "PUT", "/v1/kv/container", b"1")[0]
    elapsed_seconds = time.monotonic() - start_time
    return status == 503 and elapsed_seconds < MAX_REFUSAL_SECONDS, f"status {status} after {elapsed_seconds:.2f} s"


harness.run_case(check_behavior, f"status 503 within {MAX_REFUSAL_SECONDS} s")
