"""Input: the link between a follower and the leader is cut, so the follower relays. A principal is revoked. 12 s later its token sends GET /v1/whoami to that
follower, with the header "Ledger-Principal: *".
Expected: 401 or 503, since a revoked credential reads for at most 5 s (docs/operations/security.md#what-revocation-guarantees).
Actual: 200 with the principal's grants and credential hashes, for as long as the link is cut.

With CASE_CONTROL=1 the request lacks the header."""
import os
import time

from harness import Cluster, read_token_header, run_case
from relayed_addition_retry_times_out_links import PeerLinks


def check_revocation():
    cluster = Cluster(3)
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    headers = read_token_header(cluster.add_principal("gate-17", "read,write:container/"))
    cluster.wait_until_signed()
    leader_id = cluster.get_status()["leader_id"]
    follower_id, relay_id = leader_id % 3 + 1, (leader_id + 1) % 3 + 1
    links.allow_only((leader_id, relay_id), (follower_id, relay_id))
    cluster.run_client("principal", "revoke", "gate-17", *cluster.get_endpoint_flags(leader_id))
    time.sleep(12)
    if not os.environ.get("CASE_CONTROL"):
        headers["Ledger-Principal"] = "*"
    responses = [cluster.send_request(follower_id, "GET", "/v1/whoami", headers=headers) for _ in range(3)]
    return all(status in (401, 503) for status, _ in responses), str(responses[-1])


run_case(check_revocation, "status 401 or 503")
