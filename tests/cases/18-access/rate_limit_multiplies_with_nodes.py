"""A principal exceeds its rate limit by spreading its requests over the nodes.

Input: three nodes. gate-17 has a limit of 5 requests a second, and sends writes to each node in turn for 6 s. CASE_CONTROL=1 sends all to one node.
Expected: at most the limit commits, plus a burst of two seconds.
Actual: about three times the limit commits, because each node applies it by itself."""
import os
import time

from harness import read_token_header, run_case, start_cluster

REQUESTS_PER_SECOND, DURATION_SECONDS, BURST_SECONDS = 5, 6, 2


def check_behavior() -> tuple[bool, str]:
    cluster = start_cluster(3)
    headers = read_token_header(cluster.add_principal("gate-17", "write"))
    cluster.run_client("principal", "update", "gate-17", f"--requests-per-second={REQUESTS_PER_SECOND}")
    time.sleep(1)
    node_ids, start_time, commit_count = [1] if os.environ.get("CASE_CONTROL") == "1" else cluster.node_ids, time.monotonic(), 0
    while time.monotonic() < start_time + DURATION_SECONDS:
        commit_count += sum(cluster.send_request(node_id, "PUT", "/v1/kv/gate", "open", headers)[0] == 200 for node_id in node_ids)
        time.sleep(0.02)
    elapsed_seconds = time.monotonic() - start_time
    return commit_count <= REQUESTS_PER_SECOND * (elapsed_seconds + BURST_SECONDS), f"{commit_count} writes commit in {elapsed_seconds:.1f} s"


run_case(check_behavior, f"at most {REQUESTS_PER_SECOND} writes a second commit, plus a burst")
