"""A transfer of the leadership to a distant voter causes elections until the command times out.

Input: three idle voters without any fault. The round trip between node 3 and the others takes 200 ms. The operator runs `member transfer-leader 3`.
Expected: the command "makes that voter the leader" (docs/operations/membership.md), as docs/guides/sites.md advises after each failover.
Actual: node 1 or 2 starts another election each time before node 3 is established. The term rises by about 40, and the command fails after 10 s.
CASE_CONTROL=1 adds no delay."""
import os
import pathlib
import sys
import time

import harness

sys.path.append(str(pathlib.Path(__file__).resolve().parent.with_name("03-restore")))
from recover_counts_voters_of_uncommitted_handover import link_delay, start_delay_proxy

MAX_TERM_COUNT = 10


def check_behavior():
    cluster = harness.Cluster(3, "--insecure")
    routes = {node_id: f"--peer-route={node_id}=127.0.0.1:{start_delay_proxy(cluster.peer_ports[node_id], 0.1)}" for node_id in cluster.node_ids}
    if os.environ.get("CASE_CONTROL") != "1":
        link_delay.set()
    cluster.start_nodes(1, 2, flags=[routes[3]])
    cluster.start_nodes(3, flags=[routes[1], routes[2]])
    cluster.require_ready(*cluster.node_ids)
    cluster.run_client("member", "transfer-leader", 1)
    cluster.wait_until_signed()
    time.sleep(3)
    first_term = cluster.get_status()["term"]
    result = cluster.run_client("member", "transfer-leader", 3, check=False)
    time.sleep(1)
    status = cluster.get_status()
    term_count = status["term"] - first_term
    return (result.returncode == 0 and status["leader_id"] == 3 and term_count <= MAX_TERM_COUNT,
            f"node {status['leader_id']} leads after {term_count} terms, and the command has {harness.format_result(result)}")


if __name__ == "__main__":
    harness.run_case(check_behavior, f"node 3 leads after at most {MAX_TERM_COUNT} terms")
