#!/usr/bin/python3
"""In a ledger that lacks its earlier records, a retry with Idempotency-Key executes again after its token moved to another principal.

Input: A cluster with the principal gate-17 is restored from a backup of "--skip-history". In the new ledger, a terminal commits an
addition with Idempotency-Key. The admin revokes gate-17, and gives its token to gate-17-north. The terminal sends the same bytes again.
CASE_CONTROL=1 restores from a backup with all records.

Expected: The retry gets the first outcome or a refusal, and the counter is 1.

Actual: The retry gets 200 with a new ID, and the counter is 2.
"""
import os

import harness


def check_behavior():
    cluster = harness.start_cluster(1)
    headers = {**harness.read_token_header(cluster.add_principal("gate-17", "read,write")), "Idempotency-Key": "scan-8f14e45f"}
    cluster.import_rows("padding", 200, 500_000)
    cluster.wait_until_signed()
    cluster.stop_nodes()
    cluster.start_all_nodes()
    if os.environ.get("CASE_CONTROL"):
        cluster.run_restore(cluster.create_backup())
    else:
        cluster.run_restore(cluster.create_backup("--skip-history"), "--accept-missing-history")
    cluster.start_restored_cluster()

    def send_addition():
        return cluster.send_request(1, "POST", "/v1/transactions", {"writes": [{"key": "gate/arrivals", "add": 1}]}, headers)

    first = send_addition()
    harness.require_setup(first[0] == 200, "status 200 for the first attempt", first)
    principal = cluster.send_request(1, "GET", "/v1/principals/gate-17")[1]
    cluster.run_client("principal", "revoke", "gate-17")
    response = cluster.send_request(1, "PUT", "/v1/principals/gate-17-north", {"grants": principal["grants"], "credentials": principal["credentials"]})
    harness.require_setup(response[0] == 200, "status 200 for the new principal", response)
    second, value = send_addition(), cluster.get_value("gate/arrivals")
    return value == "1", f"the attempts get {first} and {second}; the counter is {value}"


harness.run_case(check_behavior, "the counter is 1")
