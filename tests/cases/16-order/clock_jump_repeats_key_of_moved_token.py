"""After one jump of the wall clocks, a retry with an Idempotency-Key executes again if its token has moved to another principal.

Input: three nodes. Two tokens of "gates" each add 1 with a key. The admin moves one token to "gate-17", which then sends an unrelated
keyed request. The wall clocks jump three days ahead, and both additions are retried.
With CASE_CONTROL=1 the clocks jump one day. The case needs Linux on x86-64.
Expected: both retries get their first outcome, since the keys are seconds old and one jump counts as four hours at most (SESSION-7, CORE-4).
Actual: the retry of the token that stayed gets its first outcome. That of the moved token executes again."""
import hashlib
import os
import secrets
import sys
import time

import harness

sys.path.insert(0, "tests/cases/01-store")
from slow_clock_backdates_records_clock import set_clock_offset

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def put_principal(cluster, name, *tokens):
    body = {"grants": [{"prefix": "", "rights": ["read", "write"]}], "credentials": [{"token_sha256": hashlib.sha256(token.encode()).hexdigest()} for token in tokens]}
    if transaction_id := cluster.send_request(1, "GET", "/v1/principals/" + name)[1].get("transaction_id"):
        body["transaction_id"] = transaction_id
    response = cluster.send_request(1, "PUT", "/v1/principals/" + name, body)
    harness.require_setup(response[0] == 200, f"status 200 for principal {name}", response)


def send_keyed_request(cluster, token, idempotency_key, body):
    return cluster.send_request(1, "POST", "/v1/transactions", body, {"Authorization": "Bearer " + token, "Idempotency-Key": idempotency_key})


def set_clock_offsets(cluster, offset_seconds):
    for process in cluster.processes.values():
        set_clock_offset(process.pid, offset_seconds)
    time.sleep(12)  # The rounds that measure the majority's time are 10 s apart.


def check_behavior():
    cluster = harness.start_cluster(3)
    staying_token, moved_token = secrets.token_hex(24), secrets.token_hex(24)
    put_principal(cluster, "gates", staying_token, moved_token)

    def send_additions():
        return [send_keyed_request(cluster, token, key, {"writes": [{"key": key, "add": 1}]}) for token, key in ((staying_token, "staying"), (moved_token, "moved"))]

    first = send_additions()
    put_principal(cluster, "gates", staying_token)
    put_principal(cluster, "gate-17", moved_token)
    unrelated = send_keyed_request(cluster, moved_token, "unrelated", {"writes": [{"key": "unrelated", "value": "1"}]})
    set_clock_offsets(cluster, 86400 * (1 if IS_CONTROL else 3))
    harness.require_setup(all(status == 200 for status, _ in [*first, unrelated]), "status 200 for three requests", [*first, unrelated])
    retries = send_additions()
    sums = [cluster.get_value(key) for key in ("staying", "moved")]
    harness.require_setup(sums[0] == "1", "the key of the token that stayed is remembered", retries[0])
    return retries == first and sums[1] == "1", f"the first attempt gets {first[1]} and its retry {retries[1]}; the sums are {sums}"


harness.run_case(check_behavior, "each retry gets its first outcome, and both sums are 1")
