"""Input: an outbox of 0.2.0 has committed one entry, and has a pending one of the same opening. After finalizing, a principal that may write only under "other/"
reads the entry's client_id in the history, and sends 1,025 writes as entries of that outbox, with higher request numbers.
Expected: the pending entry commits, since no principal can use up another client's numbers.
Actual: the ID is public and no principal scopes it, so the entry gets request_expired and the outbox stops with outbox_copied, although there is no copy.

CASE_CONTROL=1 uses another ID. The case needs LEDGERKV_TEST_PREVIOUS_BINARY and the checkout's history."""
import json
import os

from harness import read_token_header, require_setup, run_case
from outbox_upgrade import ADDITION, CURRENT, FILLER, FLUSH, Terminal, UpgradingCluster


def check_outbox() -> tuple[bool, str]:
    upgrading, terminal = UpgradingCluster(), Terminal()
    cluster = upgrading.cluster
    cluster.run_client("principal", "add", "other", "--grant", "read", "--grant", "write:other/", "--output-dir", cluster.directory / "other")
    headers = read_token_header(cluster.directory / "other")
    terminal.run_steps("0.2.0", upgrading.first, FILLER, FLUSH, ADDITION)
    upgrading.upgrade_node()
    upgrading.finalize_upgrade()
    client_id = "unrelated.0" if os.environ.get("CASE_CONTROL") else cluster.send_request(1, "GET", "/v1/history/filler", headers=headers)[1]["items"][0]["client_id"]
    request = {"client_id": client_id, "first_ledger": cluster.get_ledger_id(), "legacy_outbox": True, "writes": [{"key": "other/key", "value": ""}]}
    body = "".join(json.dumps({**request, "request_number": (1 << 62) + index}) + "\n" for index in range(1025))
    status, content = cluster.send_request(1, "POST", "/v1/transactions/stream", body, {**headers, "Content-Type": "application/x-ndjson"})
    require_setup(status == 200, "status 200 for the stream", content)
    report = terminal.run_steps(CURRENT, upgrading.first, FLUSH)
    return report.outcomes == ["committed"], f"the outbox gets {report}"


run_case(check_outbox, "the entry commits")
