#!/usr/bin/python3
"""Entry nodes admit bulk writes without the cost of their rule checks, and the leader paces them with it, so its queue outlasts every timeout.

Input: five nodes, and 32 rules on container/{id}, each with 10,000 keys under its required segment. Twenty terminals each send a small write every 20 ms.
50 clients of the admin repeat transactions of 1,000 ruled puts. From 5 s on, another principal sends a transaction of 50 puts outside all rules
every 0.5 s for 12 s. CASE_CONTROL=1 sets the same rules on another prefix.
Expected: each transaction of the other principal commits within 5 s.
Actual: they wait for up to the timeout of 10 s, and then get status 504.
"""
import concurrent.futures
import http.client
import json
import os
import random
import threading
import time

from harness import create_tls_context, read_token_header, require_setup, run_case, start_cluster

NODE_COUNT, RULE_COUNT, BULK_CLIENT_COUNT, TERMINAL_COUNT = 5, 32, 50, 20
SEGMENT_KEY_COUNT = 10_000
PROBE_COUNT, MAX_WAIT_SECONDS = 24, 5
RULED_PREFIX = "trailer/" if os.environ.get("CASE_CONTROL") == "1" else "container/"


def check_behavior():
    cluster = start_cluster(NODE_COUNT)
    other_header = read_token_header(cluster.add_principal("other", "read,write"))
    admin_header = read_token_header(cluster.config_directory / "admin")
    for segment in range(RULE_COUNT):
        for first_index in range(0, SEGMENT_KEY_COUNT, 1000):
            cluster.commit_writes([{"key": f"hold{segment}/MSCU{index:07}/customs", "value": "1"} for index in range(first_index, first_index + 1000)])
    rules = [{"name": f"hold{index}", "write": RULED_PREFIX + "{id}", "requires_absent": f"hold{index}/{{id}}/"} for index in range(RULE_COUNT)]
    status, content = cluster.send_request(1, "PUT", "/v1/rules", {"rules": rules})
    require_setup(status == 200, "status 200 for the rules", f"{status} {content}")
    writes = [{"key": f"container/MSCU{index:07}B", "value": "yard"} for index in random.sample(range(SEGMENT_KEY_COUNT), 1000)]
    cluster.commit_writes(writes)  # The leader loads its cache.
    body = json.dumps({"writes": writes})
    stop_event = threading.Event()

    def repeat_request(index, method, path, request_body, interval):
        context = create_tls_context(cluster.config_directory / "admin/ca.crt")
        connection = http.client.HTTPSConnection("127.0.0.1", cluster.client_ports[1 + index % NODE_COUNT], timeout=15, context=context)
        while not stop_event.wait(interval):
            try:
                connection.request(method, path, request_body, admin_header | {"Content-Type": "application/json"})
                connection.getresponse().read()
            except (OSError, http.client.HTTPException):
                connection.close()

    def measure_transaction(index):
        time.sleep(0.5 * index)
        start_time, writes = time.monotonic(), [{"key": f"invoice/{row}", "value": "paid"} for row in range(50)]
        status, _ = cluster.send_request(1 + index % NODE_COUNT, "POST", "/v1/transactions", {"writes": writes}, other_header)
        return status, time.monotonic() - start_time

    with concurrent.futures.ThreadPoolExecutor(BULK_CLIENT_COUNT + TERMINAL_COUNT + PROBE_COUNT) as pool:
        try:
            for index in range(TERMINAL_COUNT):
                pool.submit(repeat_request, index, "PUT", f"/v1/kv/gate/{index}", "1", 0.02)
            time.sleep(2)
            for index in range(BULK_CLIENT_COUNT):
                pool.submit(repeat_request, index, "POST", "/v1/transactions", body, 0)
            time.sleep(3)
            results = list(pool.map(measure_transaction, range(PROBE_COUNT)))
        finally:
            stop_event.set()
            cluster.kill_nodes()
    failed_statuses, max_wait = sorted(status for status, _ in results if status != 200), max(wait for _, wait in results)
    return not failed_statuses and max_wait <= MAX_WAIT_SECONDS, \
        f"{len(failed_statuses)} of {PROBE_COUNT} fail, with the statuses {set(failed_statuses) or '{}'}; the longest wait is {max_wait:.1f} s"


run_case(check_behavior, f"each transaction of the other principal commits within {MAX_WAIT_SECONDS} s")
