"""Input: during a rolling upgrade, a current outbox commits an entry. Another principal, which may write only under "other/", reads the session's public ID
in the history, and sends one write with that client_id and a high request number to the node that still runs 0.2.0. The upgrade is then finalized.
Expected: "no reader of the history can use up another client's numbers" (docs/reference/api.md), so the outbox's later entries commit.
Actual: finalizing merges the other principal's row into the session. Every later entry of that opening is refused with request_superseded and leaves the outbox.

CASE_CONTROL=1 sends that write to an upgraded node, which refuses it. The case needs LEDGERKV_TEST_PREVIOUS_BINARY."""
import os
import sys

from harness import create_directory, read_token_header, require_setup, run_case, start_cluster, wait_until

sys.path.insert(0, "python")
from ledgerkv import Add, Client, Outbox, OutboxResult, Transaction, load_credentials


def check_outbox() -> tuple[bool, str]:
    current_binary, sys.argv[1] = sys.argv[1], os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY", "")
    require_setup(sys.argv[1], "LEDGERKV_TEST_PREVIOUS_BINARY", "it is unset")
    cluster, results = start_cluster(3), list[OutboxResult]()
    gate = cluster.add_principal("gate", "read,write")
    cluster.run_client("principal", "add", "other", "--grant", "read", "--grant", "write:other/", "--output-dir", cluster.directory / "other")
    headers, sys.argv[1] = read_token_header(cluster.directory / "other"), current_binary

    def upgrade_node(node_id: int) -> None:
        cluster.stop_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_ready(*cluster.node_ids)

    upgrade_node(1)
    upgrade_node(2)
    with Client(load_credentials(gate)) as client, Outbox(client, create_directory("outbox")) as outbox:
        outbox.append_transaction(Transaction([Add("counter", 1)]))
        outbox.flush_entries(results.append)
        public_id = cluster.send_request(1, "GET", "/v1/history/counter", headers=headers)[1]["items"][0]["client_id"]
        request = {"client_id": public_id, "request_number": 1 << 62, "writes": [{"key": "other/key", "value": ""}]}
        status, _ = cluster.send_request(1 if os.environ.get("CASE_CONTROL") else 3, "POST", "/v1/transactions", request, headers)
        upgrade_node(3)
        require_setup(wait_until(lambda: cluster.run_client("upgrade", "finalize", check=False).returncode == 0, 20), "the upgrade is finalized", cluster.get_status())
        for _ in range(3):
            outbox.append_transaction(Transaction([Add("counter", 1)]))
        outbox.flush_entries(results.append)
    outcomes = [result.failure.code if result.failure else "committed" for result in results]
    return outcomes == ["committed"] * 4, f"the other principal gets {status}, the entries get {outcomes}, and the counter is {cluster.get_value('counter')}"


run_case(check_outbox, "all 4 entries commit")
