#!/usr/bin/python3
"""After an upgrade from 0.2.0, a writer that knows a request ID with a time-based number can query another principal's outcome.

Input: On 0.2.0, principal customs writes a verdict with client_id "desk.7" and request_number 2**61, which an outbox of 0.2.0 can have too. The node is upgraded and finalized.
Principal scanner has write, but no read, on that key. It sends three guesses of the value under the same request ID, with "legacy_outbox": true.
CASE_CONTROL=1 writes the verdict after the upgrade. LEDGERKV_TEST_PREVIOUS_BINARY names release 0.2.0.

Expected: A chosen ID is scoped to its principal, so no answer depends on the value that customs wrote.

Actual: The wrong guesses get 422, and the right one gets the transaction ID of customs. None leaves a record.
"""
import os
import sys

import harness

KEY, SECRET_VALUE = "verdict/C1", "inspect"


def check_behavior() -> tuple[bool, str]:
    current_binary, previous_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY")
    harness.require_setup(previous_binary, "LEDGERKV_TEST_PREVIOUS_BINARY", None)
    sys.argv[1] = previous_binary
    cluster = harness.start_cluster(1)
    customs = harness.read_token_header(cluster.add_principal("customs", "read,write:verdict/"))
    scanner = harness.read_token_header(cluster.add_principal("scanner", "write:verdict/"))
    request_id = {"client_id": "desk.7", "request_number": 1 << 61}

    def submit_value(headers: dict[str, str], value: str, **fields: object) -> tuple[int, dict]:
        return cluster.send_request(1, "POST", "/v1/transactions", {**request_id, **fields, "writes": [{"key": KEY, "value": value}]}, headers)

    response = None if os.environ.get("CASE_CONTROL") else submit_value(customs, SECRET_VALUE)
    cluster.stop_nodes()
    sys.argv[1] = current_binary
    cluster.start_all_nodes()
    cluster.run_client("upgrade", "finalize")
    status, original = response or submit_value(customs, SECRET_VALUE)
    harness.require_setup(status == 200, "status 200 for the verdict", original)
    harness.require_setup(cluster.send_request(1, "GET", "/v1/kv/" + KEY, headers=scanner)[0] == 403, "403 for a read by scanner", "another status")
    answers = {}
    for guess in ("release", "seize", SECRET_VALUE):
        status, content = submit_value(scanner, guess, legacy_outbox=True, first_ledger=cluster.get_ledger_id())
        answers[guess] = (status, content.get("transaction_id") or content["error"]["code"])
    return answers[SECRET_VALUE][1] != original["transaction_id"], f"customs committed {original['transaction_id']}, and the guesses got {answers}"


harness.run_case(check_behavior, "no guess gets the outcome of another principal's chosen ID")
