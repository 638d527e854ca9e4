"""A voter whose disk stalls while it hashes its state blocks a follower's catch-up, and all writes, without a limit.

Input: three nodes with 200 MB of state. Node 3 is down for longer than wal_retention covers, and starts with its intact disk.
The disk of node 2 stalls once node 2 has begun to hash the base that node 3 copies from node 1.
Expected: node 3 uses its copy if too few voters answer (docs/reference/guarantees.md), so nodes 1 and 3 commit.
Actual: node 2 answers that its hash is pending for as long as its disk stalls, and node 3 waits for it.
The case needs strace. CASE_CONTROL=1 kills node 2 at the same point."""
import os
import re
import time

import harness
from stalled_voter_delays_each_delta import IS_CONTROL, exceed_wal_retention, stall_disk, start_cluster


def read_hashed_bytes(cluster, node_id):
    metrics = cluster.send_request(node_id, "GET", "/metrics")[1]["text"]
    match = re.search(r'^ledgerkv_\w*bytes_total\{.*kind="state_hash".*\} (\S+)', metrics, re.MULTILINE)
    return float(match[1]) if match else 0


def check_behavior(create_cluster=start_cluster):
    cluster = create_cluster()
    for index in range(200):
        is_written = harness.wait_until(lambda: cluster.send_request(1, "PUT", f"/v1/kv/state/{index}", os.urandom(1_000_000))[0] == 200, 20)
        harness.require_setup(is_written, "a write commits within 20 s", cluster.get_status())
    cluster.kill_nodes(3)
    exceed_wal_retention(cluster, "rows", 3000)
    cluster.run_client("member", "transfer-leader", "2")  # The source of a copy is a follower.
    time.sleep(3)
    initial_bytes = read_hashed_bytes(cluster, 2)
    cluster.start_nodes(3)
    is_hashing = harness.wait_until(lambda: read_hashed_bytes(cluster, 2) > initial_bytes + 60e6, 15, 0.01)
    harness.require_setup(is_hashing, "node 2 hashes its state", cluster.read_log(3)[-400:])
    if IS_CONTROL:
        cluster.kill_nodes(2)
    else:
        stall_disk(cluster, 2)
    start_time = time.monotonic()
    is_written = harness.wait_until(lambda: cluster.send_request(1, "PUT", "/v1/kv/probe?timeout=2s", b"1")[0] == 200, 75)
    return is_written, f"is_written={is_written} after {time.monotonic() - start_time:.0f} s; node 3 reports {cluster.get_status(3).get('detail')!r}"


if __name__ == "__main__":
    harness.run_case(check_behavior, "a write commits within 75 s of the fault")
