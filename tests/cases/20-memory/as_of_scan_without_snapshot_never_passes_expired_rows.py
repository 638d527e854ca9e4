#!/usr/bin/python3
"""A scan with as_of that gets no store snapshot returns empty pages with the same cursor without end, while clients write.

Input: one node has four keys under container/, three million expired keys under event/ and one key under yard/. A client keeps writing
events, in about 4,000 transactions a second. Four other scans are in progress, so they hold the node's four snapshots. A fifth client scans
all keys with as_of and a timeout of 200 ms. There is no fault. CASE_CONTROL=1 has three other scans instead of four.
Expected: the scan ends within 20 s. A scan with as_of continues past any number of deleted or expired keys.
Actual: every page is empty, and its next_start_after is the request's start_after. The control ends after a few pages.
"""
import collections
import concurrent.futures
import http.client
import json
import os
import threading
import time
import urllib.parse

import harness

EXPECTED_KEYS = [*(f"container/{index}" for index in range(4)), "yard/1"]
BATCH_COUNT, SCAN_SECONDS, PAGE_TIMEOUT = 3000, 20, "200ms"
OTHER_SCAN_COUNT = 3 if os.environ.get("CASE_CONTROL") == "1" else 4


def put_retention(cluster, seconds):
    current = cluster.send_request(1, "GET", "/v1/retention")[1]
    body = {"prefix": "event/", "seconds": seconds, "confirm": "event/", **{name: current[name] for name in ["transaction_id"] if name in current}}
    status, content = cluster.send_request(1, "PUT", "/v1/retention", body)
    harness.require_setup(status == 200, f"status 200 for a policy of {seconds} s", content)


def get_expired_version(cluster):
    return cluster.send_request(1, "GET", "/v1/retention")[1]["policies"][0].get("expired_through", 0)


def read_page(cluster, query):
    return cluster.send_request(1, "GET", "/v1/kv?" + urllib.parse.urlencode(query))


def write_events(cluster, stop):
    """Commits streams of 200 transactions, each of which puts one of 200 events."""
    body = "".join(json.dumps({"writes": [{"key": f"event/new/{index}", "value": "1"}]}) + "\n" for index in range(200))
    connection = http.client.HTTPConnection("127.0.0.1", cluster.client_ports[1])
    while not stop.wait(0.04):
        connection.request("POST", "/v1/transactions/stream", body, {"Content-Type": "application/x-ndjson"})
        connection.getresponse().read()


def continue_other_scans(cluster, as_of, stop):
    """Each scan has its own range, and repeats its first page."""
    while not stop.wait(0.3):
        for index in range(OTHER_SCAN_COUNT):
            read_page(cluster, {"prefix": "container/", "end_before": f"container/{5 + index}", "limit": 1, "as_of": as_of})


def check_behavior():
    cluster = harness.start_cluster(1, "--insecure")
    cluster.commit_writes([{"key": key, "value": "1"} for key in EXPECTED_KEYS])
    put_retention(cluster, 3600)

    def commit_batch(batch_number):
        return harness.parse_version(cluster.commit_writes([{"key": f"event/{row:03}/{batch_number}", "value": "1"} for row in range(1000)]))

    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        last_version = max(pool.map(commit_batch, range(BATCH_COUNT)))
    time.sleep(3)  # Compactions of the load end.
    put_retention(cluster, 1)
    harness.require_setup(harness.wait_until(lambda: get_expired_version(cluster) >= last_version, 25), "every event has expired", get_expired_version(cluster))

    as_of, stop = read_page(cluster, {"limit": 1})[1]["read_at"], threading.Event()
    threading.Thread(target=write_events, args=(cluster, stop), daemon=True).start()
    threading.Thread(target=continue_other_scans, args=(cluster, as_of, stop), daemon=True).start()
    harness.require_setup(harness.wait_until(lambda: get_expired_version(cluster) > harness.parse_version(as_of), 10), "a later event has expired", get_expired_version(cluster))

    query, keys, statuses = {"limit": 100, "timeout": PAGE_TIMEOUT, "as_of": as_of}, [], collections.Counter()
    started_at, repeat_count, has_more = time.monotonic(), 0, True
    while has_more and time.monotonic() < started_at + SCAN_SECONDS:
        status, content = read_page(cluster, query)
        statuses[status] += 1
        if status == 200:
            keys += [item["key"] for item in content["items"]]
            has_more, cursor = content["has_more"], content.get("next_start_after")
            repeat_count += cursor == query.get("start_after", "")
            query["start_after"] = cursor
    elapsed_seconds = time.monotonic() - started_at
    transaction_count = harness.parse_version(read_page(cluster, {"limit": 1})[1]["read_at"]) - harness.parse_version(as_of)
    stop.set()
    return not has_more and keys == EXPECTED_KEYS, (
        f"in {elapsed_seconds:.1f} s, beside {transaction_count} transactions, the pages had the statuses {dict(statuses)}, "
        f"{repeat_count} repeated their cursor, and they returned {keys}; the last response is {content}")


harness.run_case(check_behavior, f"the scan returns its five keys within {SCAN_SECONDS} s")
