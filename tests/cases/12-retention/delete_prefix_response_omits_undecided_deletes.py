#!/usr/bin/env python3
"""POST /v1/delete-prefix answers 200 with a deleted_count that lacks a transaction of the same request.

Input: three nodes, and 40,000 keys. One request with timeout=400ms goes to the leader. Once it has deleted its first keys, both followers are
paused until the response arrives. There are up to six rounds. CASE_CONTROL=1 pauses no node.
Expected: a response with status 200 counts each key that the request has deleted, or has "is_lower_bound": true.
Actual: the last transaction times out and then commits. The response has status 200, and 500 more keys are absent than it states."""
import concurrent.futures
import os
import signal
import time

from harness import require_setup, run_case, start_cluster, wait_until

KEY_COUNT = 40_000
ROUND_COUNT = 6


def check_behavior():
    cluster = start_cluster(3, "--insecure")
    for round_number in range(ROUND_COUNT):
        prefix = f"event{round_number}/"
        for first_index in range(0, KEY_COUNT, 1000):
            through = cluster.commit_writes([{"key": f"{prefix}{index:06}", "value": "1"} for index in range(first_index, first_index + 1000)])
        leader_id = cluster.get_status()["leader_id"]
        followers = [] if os.environ.get("CASE_CONTROL") == "1" else [process for node_id, process in cluster.processes.items() if node_id != leader_id]
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            response = pool.submit(cluster.send_request, leader_id, "POST", "/v1/delete-prefix?timeout=400ms", {"prefix": prefix, "confirm": prefix, "through": through})
            wait_until(lambda: response.done() or cluster.send_request(leader_id, "GET", f"/v1/kv/{prefix}000500")[0] == 404, 10, 0.001)
            for follower in followers:
                follower.send_signal(signal.SIGSTOP)
            status, content = response.result()
        for follower in followers:
            follower.send_signal(signal.SIGCONT)
        time.sleep(1)
        cluster.require_ready(*cluster.node_ids)
        page = cluster.send_request(leader_id, "GET", f"/v1/kv?prefix={prefix}&limit=1")[1]
        require_setup("items" in page, "a page of the remaining keys", page)
        absent_count = int(page["items"][0]["key"].removeprefix(prefix)) if page["items"] else KEY_COUNT
        if status == 200 and content["deleted_count"] != absent_count and not content.get("is_lower_bound"):
            return False, f"round {round_number + 1} gets 200 {content}, and {absent_count} keys are absent"
    return True, f"each count is correct in {ROUND_COUNT} rounds"


run_case(check_behavior, "deleted_count is the number of absent keys")
