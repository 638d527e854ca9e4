"""Input: two HTTP programs follow the documentation of 0.2.0. One is an outbox (writing-a-client.md, section 6) whose "random, undated ID" is a UUID.
The other has the chosen ID "containerscanner.1", and numbers its requests with the Unix time in nanoseconds. Each sends before and after the upgrade.
Expected: client programs of 0.2.0 "keep working with new nodes" (docs/operations/upgrading.md).
Actual: both get upgrade_required from the first upgraded node on, and finalizing does not end that.

CASE_CONTROL=1 uses 20 hexadecimal digits and "container-scanner.1". The case needs LEDGERKV_TEST_PREVIOUS_BINARY."""
import os
import time
import uuid

from harness import require_setup, run_case
from outbox_upgrade import FILLER, UpgradingCluster

OUTBOX_ID, CHOSEN_ID = (uuid.uuid4().hex[:20], "container-scanner.1") if os.environ.get("CASE_CONTROL") else (str(uuid.uuid4()), "containerscanner.1")


def check_programs() -> tuple[bool, str]:
    upgrading = UpgradingCluster()
    tag = "@" + upgrading.cluster.get_ledger_id()[:8]
    outbox_headers = {"Ledger-Principal": "admin", "Ledger-Batch-Tag": tag, "Ledger-Match-Tags": "*", "Ledger-Match-Principals": "retained"}

    def send_requests() -> list[str]:
        requests = (f"{OUTBOX_ID}.0{tag}", time.time_ns() // 1_000_000 << 20, outbox_headers), (CHOSEN_ID, time.time_ns(), {})
        bodies = [upgrading.cluster.send_request(1, "POST", "/v1/transactions", {"client_id": client_id, "request_number": number, **FILLER}, headers)[1]
                  for client_id, number, headers in requests]
        return [body.get("status") or body["error"]["code"] for body in bodies]

    require_setup((answers := send_requests()) == ["committed"] * 2, "release 0.2.0 commits both", answers)
    upgrading.upgrade_node()
    answers = send_requests()
    upgrading.finalize_upgrade()
    answers += send_requests()
    return answers == ["committed"] * 4, f"the answers at version 2 are {answers[:2]}, and at version 3 {answers[2:]}"


run_case(check_programs, "every request commits")
