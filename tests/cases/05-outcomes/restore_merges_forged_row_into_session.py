"""Input: as in earlier_node_lets_reader_supersede_session, a principal that may write only under "other/" sends one write with a session's public ID
and a high request number to a node of 0.2.0. Instead of finalizing, the current release restores a backup. The session then sends its next ordered request.
Expected: it commits, since "no reader of the history can use up another client's numbers" (docs/reference/api.md).
Actual: it is void, as is every later one. A claim has no record, so the restore drops it, and a session without claims takes every principal's rows.

CASE_CONTROL=1 sends that write with another ID. The case needs LEDGERKV_TEST_PREVIOUS_BINARY."""
import os
import sys
import uuid

from harness import read_token_header, require_setup, run_case
from outbox_upgrade import ADDITION, UpgradingCluster


def check_session() -> tuple[bool, str]:
    upgrading, session = UpgradingCluster(), {"session": str(uuid.uuid4()), **ADDITION}
    cluster, owner_headers = upgrading.cluster, read_token_header(upgrading.first)
    cluster.run_client("principal", "add", "other", "--grant", "read", "--grant", "write:other/", "--output-dir", cluster.directory / "other")
    headers = read_token_header(cluster.directory / "other")
    upgrading.upgrade_node()
    answer = cluster.send_request(1, "POST", "/v1/transactions", {**session, "request_number": 1}, owner_headers)
    require_setup(answer[0] == 200, "the first request commits", answer)
    cluster.stop_nodes()
    sys.argv[1] = os.environ["LEDGERKV_TEST_PREVIOUS_BINARY"]
    cluster.start_all_nodes()
    client_id = "unrelated" if os.environ.get("CASE_CONTROL") else cluster.send_request(1, "GET", "/v1/history/counter", headers=headers)[1]["items"][0]["client_id"]
    cluster.send_request(1, "POST", "/v1/transactions", {"client_id": client_id, "request_number": 1 << 62, "writes": [{"key": "other/key", "value": ""}]}, headers)
    upgrading.upgrade_node()
    upgrading.restore_cluster("restored")
    status, content = cluster.send_request(1, "POST", "/v1/transactions", {**session, "request_number": 2, "after": 0, "first_ledger": cluster.get_ledger_id()}, owner_headers)
    return status == 200, f"{status} {content.get('error', {}).get('code', '')}"


run_case(check_session, "status 200")
