"""/v1/whoami reports an executed request with a read_at that precedes that request.

Input: one client writes numbered requests to three nodes. Six threads look up its current request with Ledger-Find-Request.
Expected: each answer with request_executed has a read_at at or after the request's transaction ID.
Actual: a request that commits during the lookup has a later ID.
CASE_CONTROL=1 looks up the previous request, which is already acknowledged."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

import harness

LOOKUP_LAG = 1 if os.environ.get("CASE_CONTROL") else 0


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure")
    transaction_ids, lookups, end_time = {}, [], time.monotonic() + 10

    def poll_lookups(node_id):
        while time.monotonic() < end_time:
            request_number = max(1, len(transaction_ids) + 1 - LOOKUP_LAG)
            if request_number + LOOKUP_LAG > len(transaction_ids) + 1:
                continue
            _, content = cluster.send_request(node_id, "GET", "/v1/whoami", headers={"Ledger-Find-Request": str(request_number), "Ledger-Match-Tags": "gate"}, timeout=3)
            if content.get("request_executed") and content.get("read_at"):
                lookups.append((request_number, content["read_at"]))

    with ThreadPoolExecutor(6) as executor:
        futures = [executor.submit(poll_lookups, node_id) for node_id in (1, 2, 3) * 2]
        while time.monotonic() < end_time:
            request_number = len(transaction_ids) + 1
            body = {"client_id": "gate", "request_number": request_number, "writes": [{"key": "container", "value": str(request_number)}]}
            status, content = cluster.send_request(request_number % 3 + 1, "POST", "/v1/transactions", body, timeout=3)
            if status == 200:
                transaction_ids[request_number] = content["transaction_id"]
        for future in futures:
            future.result()
    results = [(read_at, transaction_ids[number]) for number, read_at in lookups if number in transaction_ids]
    harness.require_setup(len(results) >= 100, "100 lookups that find their request", len(results))
    violations = [pair for pair in results if harness.parse_version(pair[0]) < harness.parse_version(pair[1])]
    return not violations, f"{len(violations)} of {len(results)} lookups have an earlier read_at; first pairs of read_at and ID: {violations[:3]}"


harness.run_case(check_behavior, "read_at includes each found request")
