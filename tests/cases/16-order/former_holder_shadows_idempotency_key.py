#!/usr/bin/python3
"""Keys that a token's former principal uses after the move replace the outcomes of its new principal.

Input: The principal "gates" has two tokens. The admin moves one to the new principal "gate-17". Afterwards, both principals use the
same two values of Idempotency-Key, which is scoped to the principal. CASE_CONTROL=1 gives gate-17 a new token instead.

Expected: The retry of gate-17 gets its own first outcome, and its first request with the second key executes.

Actual: The retry of a committed request gets 422 request_conflict. The first request with the second key gets 200 with the
transaction ID of "gates", and never executes.
"""
import hashlib
import os
import secrets

import harness


def check_behavior():
    cluster = harness.start_cluster(1)
    staying_token, moved_token, new_token = (secrets.token_hex(24) for _ in range(3))
    cluster.add_principal("template", "read,write")
    template = cluster.send_request(1, "GET", "/v1/principals/template")[1]
    [field_name] = template["credentials"][0]

    def put_principal(name, *tokens):
        credentials = [{field_name: hashlib.sha256(token.encode()).hexdigest()} for token in tokens]
        body = {"grants": template["grants"], "credentials": credentials}
        if transaction_id := cluster.send_request(1, "GET", "/v1/principals/" + name)[1].get("transaction_id"):
            body["transaction_id"] = transaction_id
        response = cluster.send_request(1, "PUT", "/v1/principals/" + name, body)
        harness.require_setup(response[0] == 200, f"status 200 for principal {name}", response)

    def send_addition(token, idempotency_key, key):
        headers = {"Authorization": "Bearer " + token, "Idempotency-Key": idempotency_key}
        return cluster.send_request(1, "POST", "/v1/transactions", {"writes": [{"key": key, "add": 1}]}, headers)

    put_principal("gates", staying_token, moved_token)
    put_principal("gates", staying_token)
    gate_token = new_token if os.environ.get("CASE_CONTROL") else moved_token
    put_principal("gate-17", gate_token)

    first = send_addition(gate_token, "scan-1", "arrivals/17")
    others = [send_addition(staying_token, "scan-1", "arrivals/18"), send_addition(staying_token, "scan-2", "arrivals/total")]
    harness.require_setup(all(status == 200 for status, _ in [first, *others]), "status 200 for three additions", [first, *others])
    retry = send_addition(gate_token, "scan-1", "arrivals/17")
    second = send_addition(gate_token, "scan-2", "arrivals/total")
    total = cluster.get_value("arrivals/total")
    is_correct = retry[1].get("transaction_id") == first[1]["transaction_id"] and total == "2"
    return is_correct, f"the first attempt gets {first} and its retry {retry}; two principals add 1 and get {others[1]} and {second}; the total is {total}"


harness.run_case(check_behavior, "the retry gets the first outcome, and the total is 2")
