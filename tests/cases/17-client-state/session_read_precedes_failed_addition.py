"""A session read returns an older value than the one that refused an addition of the same client.

Input: a client prefers node 1 of three, and has read the counter 5 there. Node 1 is cut off from its peers, and another client writes "closed".
Another node refuses the first client's addition, since the value is no number. After 6 s, that client makes a session read of the key.
With CASE_CONTROL=1 the refused transaction has a condition on the value instead.
Expected: it returns "closed". A session read "includes everything that the client has seen" (docs/reference/concepts.md).
Actual: such a refusal has no version, so the session token stays. Once the client returns to node 1, it reads 5 again."""
import os
import sys
import time

import harness

sys.path[:0] = ["python", "tests/cases/03-restore"]
from ledgerkv import Add, Client, Credentials, LedgerError, RefusedError, RequireValue, Transaction
from recover_drops_acknowledged_write_of_survivor_links import PeerLinks


def check_behavior() -> tuple[bool, str]:
    cluster = harness.Cluster(3, "--insecure")
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    cluster.put_value("occupancy", "5")
    endpoints = cluster.get_endpoint_flags(*cluster.node_ids)[1].split(",")
    with Client(Credentials(endpoints), preferred_endpoint=endpoints[0], timeout=30) as client:
        harness.require_setup((item := client.get_item("occupancy")).value == b"5", "the counter is 5", item)
        links.allow_only((2, 3))
        is_committed = harness.wait_until(lambda: cluster.send_request(2, "PUT", "/v1/kv/occupancy?timeout=2s", "closed")[0] == 200, 20)
        harness.require_setup(is_committed, "a write commits without node 1", cluster.read_diagnostics(2)[-400:])
        refusal: LedgerError | None = None
        try:
            client.commit_transaction(Transaction([Add("occupancy", 1)], [RequireValue("occupancy", b"5")] if os.environ.get("CASE_CONTROL") == "1" else []))
        except LedgerError as error:
            refusal = error
        harness.require_setup(isinstance(refusal, RefusedError), "the addition is refused", refusal)
        time.sleep(6)
        values = [client.get_item("occupancy", consistency="session").value for _ in range(3)]
    return set(values) == {b"closed"}, f"after the refusal {str(refusal)!r}, session reads return {values}"


harness.run_case(check_behavior, 'the session reads return "closed"')
