"""Input: the current Python client adds 1 on a node of the previous release, under its session and then under a chosen client ID.
Its token passes to another principal, and it repeats the chosen ID. A new client does the same with a new ID on the upgraded node.
Expected: the old node refuses the session with upgrade_required. Each chosen ID executes once, and its repetition has the outcome unknown.
Actual: a node of 0.2.0-dev ignored the header Ledger-Principal, and executed each repetition.

The case needs LEDGERKV_TEST_PREVIOUS_BINARY."""
import dataclasses
import hashlib
import secrets
import sys

from harness import require_setup, run_case
from outbox_upgrade import UpgradingCluster

sys.path.insert(0, "python")
from ledgerkv import Add, Client, LedgerError, RequestId, Transaction, load_credentials


def add_once(client, request_id):
    try:
        client.commit_transaction(Transaction([Add("counter", 1)]), request_id=request_id)
    except LedgerError as error:
        return error.code, error.outcome
    return "committed"


def check_counter():
    upgrading, outcomes = UpgradingCluster(), []

    def admit_token(name, token):
        principal = {"grants": [{"prefix": "", "rights": ["read", "write"]}], "credentials": [{"token_sha256": hashlib.sha256(token.encode()).hexdigest()}]}
        response = upgrading.cluster.send_request(1, "PUT", f"/v1/principals/{name}", principal)
        require_setup(response[0] == 200, f"status 200 for principal {name}", response)

    for name in ("old", "new"):
        admit_token(name, token := secrets.token_hex(32))
        with Client(dataclasses.replace(load_credentials(upgrading.first), token=token)) as client:
            if name == "old":
                outcomes.append(add_once(client, None))
            outcomes.append(add_once(client, RequestId(name, 1)))
            upgrading.cluster.run_client("principal", "revoke", name)
            admit_token(name + "-2", token)
            outcomes.append(add_once(client, RequestId(name, 1)))
        upgrading.upgrade_node()
    count = upgrading.cluster.get_value("counter")
    expected = [("upgrade_required", "not_submitted"), *["committed", ("unauthenticated", "unknown")] * 2]
    return count == "2" and outcomes == expected, f"the counter is {count} after {outcomes}"


run_case(check_counter, "each of the two chosen IDs executes once")
