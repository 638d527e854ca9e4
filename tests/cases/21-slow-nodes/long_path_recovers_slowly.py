"""At a round trip of 500 ms or more, a new leader needs many round trips to reach the rate of its links.

Input: three nodes whose links have a round trip of 600 ms and no limit of their rate. The leader is killed. After the first commit of its successor,
a client sends it a stream of 200 writes of 1 KB. CASE_CONTROL=1 has a round trip of 400 ms.
Expected: the stream commits within four round trips.
Actual: the leader takes that round trip for a queue, starts with a window of 8 KiB, and needs more."""
import json
import os
import sys
import time

import harness

sys.path.insert(0, "tests/cases/03-restore")
from recover_drops_acknowledged_write_of_survivor_links import PeerLinks

ROUND_TRIP_SECONDS = 0.4 if os.environ.get("CASE_CONTROL") == "1" else 0.6
WRITE_COUNT, MAX_ROUND_TRIP_COUNT = 200, 4


def check_behavior() -> tuple[bool, str]:
    cluster = harness.Cluster(3, "--insecure")
    links = PeerLinks(cluster)
    links.delay_seconds = {(sender_id, receiver_id): ROUND_TRIP_SECONDS / 2 for sender_id in cluster.node_ids for receiver_id in cluster.node_ids}
    links.start_nodes(*cluster.node_ids)
    harness.require_setup(cluster.wait_until_ready(*cluster.node_ids, timeout=40), "the nodes are ready within 40 s", cluster.read_diagnostics(1)[-400:])
    cluster.kill_nodes(cluster.get_status()["leader_id"])
    survivor_id = min(cluster.processes)
    is_committed = harness.wait_until(lambda: cluster.send_request(survivor_id, "PUT", "/v1/kv/probe", "1")[0] == 200, 30)
    harness.require_setup(is_committed, "a write commits after the election", cluster.read_diagnostics(survivor_id)[-400:])
    leader_id = cluster.get_status(survivor_id)["leader_id"]
    body = "".join(json.dumps({"writes": [{"key": f"container/{index}", "value": os.urandom(500).hex()}]}) + "\n" for index in range(WRITE_COUNT))
    start_time = time.monotonic()
    status, content = cluster.send_request(leader_id, "POST", "/v1/transactions/stream?timeout=30s", body, {"Content-Type": "application/x-ndjson"}, timeout=35)
    round_trip_count = (time.monotonic() - start_time) / ROUND_TRIP_SECONDS
    harness.require_setup(status == 200 and content.get("text", "").count("transaction_id") == WRITE_COUNT, "every write commits", f"{status} {str(content)[-300:]}")
    return round_trip_count <= MAX_ROUND_TRIP_COUNT, f"the stream takes {round_trip_count:.1f} round trips of {ROUND_TRIP_SECONDS} s"


harness.run_case(check_behavior, f"the stream commits within {MAX_ROUND_TRIP_COUNT} round trips")
