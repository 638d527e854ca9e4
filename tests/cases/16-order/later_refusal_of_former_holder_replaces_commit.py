"""While the ledger's time is ahead of the clocks, a former holder's later refusal becomes the outcome of a moved token's committed request.

Input: three nodes. Their wall clocks jump ten minutes ahead, one write commits, and they are corrected. The admin then moves one of the
two tokens of "gates" to "gate-17". "gate-17" claims a slot with an Idempotency-Key, and commits. "gates" sends the same claim with the
same key, which is scoped to the principal, and is refused. "gate-17" retries. CASE_CONTROL=1 omits the jump. The case needs Linux on x86-64.
Expected: the retry gets the first outcome, status 200 (SESSION-7).
Actual: it gets condition_failed with the outcome "refused", although its write has committed."""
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
    set_clock_offsets(cluster, 0 if IS_CONTROL else 600)
    cluster.put_value("during", "1")
    set_clock_offsets(cluster, 0)
    put_principal(cluster, "gates", staying_token)
    put_principal(cluster, "gate-17", moved_token)
    time.sleep(1)
    claim = {"conditions": [{"key": "slot/1", "exists": False}], "writes": [{"key": "slot/1", "value": "taken"}]}
    first, other = (send_keyed_request(cluster, token, "claim-slot-1", claim) for token in (moved_token, staying_token))
    harness.require_setup(first[0] == 200 and other[0] != 200, "gate-17 commits, and gates is refused", [first, other])
    time.sleep(1)
    retry = send_keyed_request(cluster, moved_token, "claim-slot-1", claim)
    return retry[1].get("transaction_id") == first[1]["transaction_id"], f"the first attempt gets {first}, gates gets {other[0]}, and the retry {retry}"


harness.run_case(check_behavior, "the retry gets the first outcome")
