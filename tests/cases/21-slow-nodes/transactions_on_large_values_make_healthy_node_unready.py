#!/usr/bin/env python3
"""Short transactions that touch large stored values make a healthy node report not ready and refuse other clients' writes.

Input: three healthy nodes and 20 documents of 1 MB. Each node has a terminal with 20 small writes a second. Through one follower, eight
connections repeat a transaction that deletes the 20 documents on a condition that fails. CASE_CONTROL=1 stores documents of 100 bytes.
Expected: that follower stays ready and refuses no write of its terminal, whose writes are as fast as those of the other terminals.
Actual: the leader's reads of the documents count as the follower's own latency. It is not ready after about 4 s, and sheds its writers."""
import http.client
import json
import os
import statistics
import threading
import time

from harness import require_setup, run_case, start_cluster

DOCUMENT_COUNT, CONNECTION_COUNT, DURATION_SECONDS = 20, 8, 15
DOCUMENT_BYTES = 100 if os.environ.get("CASE_CONTROL") == "1" else 1_000_000


def send_requests(port, method, path, body, interval_seconds, end_time, results):
    """Appends the status and the duration of each request on one connection to results."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=15)
    while (start_time := time.monotonic()) < end_time:
        connection.request(method, path, body, {"Content-Type": "application/json"} if method == "POST" else {})
        response = connection.getresponse()
        response.read()
        results.append((response.status, time.monotonic() - start_time))
        time.sleep(max(start_time + interval_seconds - time.monotonic(), 0))


def check_behavior():
    cluster = start_cluster(3, "--insecure")
    keys = [f"document/{index}" for index in range(DOCUMENT_COUNT)]
    for key in keys:
        cluster.put_value(key, os.urandom(DOCUMENT_BYTES // 2).hex())
    cluster.wait_until_signed()
    follower_id = next(node_id for node_id in cluster.node_ids if node_id != cluster.get_status()["leader_id"])
    body = json.dumps({"conditions": [{"key": "approval", "exists": True}], "writes": [{"key": key, "delete": True} for key in keys]})
    end_time, terminal_results, job_results = time.monotonic() + DURATION_SECONDS, {node_id: [] for node_id in cluster.node_ids}, []
    workloads = [(cluster.client_ports[node_id], "PUT", f"/v1/kv/gate/{node_id}", "1", 0.05, end_time, results) for node_id, results in terminal_results.items()]
    workloads += [(cluster.client_ports[follower_id], "POST", "/v1/transactions", body, 0.05, end_time, job_results)] * CONNECTION_COUNT
    for arguments in workloads:
        threading.Thread(target=send_requests, args=arguments, daemon=True).start()
    unready_count = 0
    while time.monotonic() < end_time:
        time.sleep(0.5)
        unready_count += "several times as long" in json.dumps(cluster.send_request(follower_id, "GET", "/readyz")[1])
    answer_count = sum(status == 409 for status, _ in job_results)
    require_setup(answer_count >= 20, "at least 20 transactions on the documents get 409", job_results[:3])
    medians = {node_id: round(1000 * statistics.median(duration for status, duration in results if status == 200), 1) for node_id, results in terminal_results.items()}
    refusal_count = sum(status == 503 for status, _ in terminal_results[follower_id])
    return unready_count == 0, (f"node {follower_id} is not ready as a slow node in {unready_count} polls, and refuses {refusal_count} writes of its terminal; "
                                f"the terminals' median waits in ms are {medians}; {answer_count} transactions on the documents get 409")


run_case(check_behavior, "the healthy follower stays ready")
