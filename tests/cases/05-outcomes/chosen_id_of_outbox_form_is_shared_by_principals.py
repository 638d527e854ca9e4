"""Input: two principals each use the chosen ID "containerscanner.1", with a Unix time in milliseconds as the request number.
Both add 1 to a counter under the same number. The first then sends 1,025 requests, and the second, whose clock is a minute behind, sends a new one.
Expected: a chosen ID is scoped to its principal (docs/reference/api.md), as in release 0.2.0, so every request executes.
Actual: the second principal is told "committed" with the first's transaction, so its addition is lost, and its new request gets request_expired.
Any 16 lowercase letters or 20 digits before ".N" count as the random ID of an outbox of 0.2.0.

CASE_CONTROL=1 uses "container-scanner.1"."""
import json
import os
import time

from harness import read_token_header, require_setup, run_case, start_cluster

CLIENT_ID = "container-scanner.1" if os.environ.get("CASE_CONTROL") else "containerscanner.1"


def check_scopes() -> tuple[bool, str]:
    cluster, number = start_cluster(1), int(time.time() * 1000)
    first, second = (cluster.add_principal(name, "read,write") for name in ("first", "second"))

    def create_request(key: str, request_number: int) -> dict[str, object]:
        return {"client_id": CLIENT_ID, "request_number": request_number, "writes": [{"key": key, "add": 1}]}

    answers = [cluster.send_request(1, "POST", "/v1/transactions", create_request("counter", number), read_token_header(directory)) for directory in (first, second)]
    require_setup(answers[0][0] == 200, "the first addition commits", answers[0])
    body = "".join(json.dumps(create_request("filler", number + 60_001 + index)) + "\n" for index in range(1025))
    cluster.send_request(1, "POST", "/v1/transactions/stream", body, {**read_token_header(first), "Content-Type": "application/x-ndjson"})
    require_setup(cluster.get_value("filler") == "1025", "1,025 requests commit", cluster.get_value("filler"))
    status, content = cluster.send_request(1, "POST", "/v1/transactions", create_request("other", number + 1), read_token_header(second))
    count = cluster.get_value("counter")
    return count == "2" and status == 200, f"the counter is {count} after {answers}, and the new request gets {status} {content.get('error', {}).get('code', '')}"


run_case(check_scopes, "the counter is 2, and the new request gets 200")
