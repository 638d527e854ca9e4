"""Input: at cluster version 2, a current outbox commits an addition that is also pending in a disk image, and an HTTP session commits another.
Release 0.2.0 restores a backup that has both, as after going back. The node is upgraded again, the image sends, and the session retries.
Expected: each addition executes once. A retry gets its outcome or upgrade_required (docs/reference/api.md, "Until an upgrade is finalized").
Actual: both execute twice, because the node appends the new ledger's tag to the session's ID and finds no outcome under that key.

CASE_KEEP_CLIENT_IDS=1 restores with --keep-client-ids. CASE_CONTROL=1 finalizes before the retries. The case needs LEDGERKV_TEST_PREVIOUS_BINARY."""
import os
import sys
import uuid

from harness import read_token_header, require_setup, run_case
from outbox_upgrade import ADDITION, CURRENT, FLUSH, Terminal, UpgradingCluster


def check_retries() -> tuple[bool, str]:
    upgrading, terminal = UpgradingCluster(), Terminal()
    cluster, headers = upgrading.cluster, read_token_header(upgrading.first)
    request = {"session": str(uuid.uuid4()), "request_number": 1, "writes": [{"key": "session-counter", "add": 1}]}
    upgrading.upgrade_node()
    terminal.run_steps(CURRENT, upgrading.first, ADDITION)
    image = terminal.create_image()
    first_answers = terminal.run_steps(CURRENT, upgrading.first, FLUSH).outcomes, cluster.send_request(1, "POST", "/v1/transactions", request, headers)[0]
    require_setup(first_answers == (["committed"], 200), "both additions commit", first_answers)
    sys.argv[1] = os.environ["LEDGERKV_TEST_PREVIOUS_BINARY"]
    upgrading.restore_cluster("restored", *(["--keep-client-ids"] if os.environ.get("CASE_KEEP_CLIENT_IDS") else []))
    upgrading.upgrade_node()
    if os.environ.get("CASE_CONTROL"):
        upgrading.finalize_upgrade()
    terminal.restore_image(image)
    answers = terminal.run_steps(CURRENT, upgrading.first, FLUSH).outcomes, cluster.send_request(1, "POST", "/v1/transactions", request, headers)
    counts = [cluster.get_value(key) for key in ("counter", "session-counter")]
    return counts == ["1", "1"], f"the counters of the outbox and of the session are {counts} after the answers {answers}"


run_case(check_retries, "both counters are 1")
