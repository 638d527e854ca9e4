"""Input: a terminal with a certificate commits an addition as "gate-old". The admin revokes that principal, and adds "gate-new" for the same common name.
The terminal sends its next addition, with "Ledger-Principal: gate-old", on a follower that is 200 ms behind the leader.
Expected: 401, since "with the header Ledger-Principal: NAME, a credential of any other principal gets 401" (docs/reference/api.md), and a counter of 1.
Actual: the follower checks the header against its stale table, then refreshes the principal, and executes the addition as gate-new.

With CASE_CONTROL=1 the follower has caught up before the request."""
import os
import time

from harness import CLIENT_AUTH, Certificate, Cluster, create_tls_context, require_setup, run_case, send_http_request
from relayed_addition_retry_times_out_links import PeerLinks


def check_request():
    authority = Certificate("ca")
    cluster, certificate = Cluster(3, *authority.get_ca_flags()), Certificate("gate-17", authority, [CLIENT_AUTH])
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    cluster.wait_until_signed()
    leader_id = cluster.get_status()["leader_id"]
    follower_id, context = leader_id % 3 + 1, create_tls_context(authority.path, certificate.path, certificate.key_path)

    def change_principal(*arguments):
        cluster.run_client("principal", *arguments, *cluster.get_endpoint_flags(leader_id))

    def send_addition(request_number):
        body = {"client_id": "gate-17", "request_number": request_number, "writes": [{"key": "counter", "add": 1}]}
        return send_http_request(cluster.client_ports[follower_id], "POST", "/v1/transactions", body, {"Ledger-Principal": "gate-old"}, context)

    change_principal("add", "gate-old", "--grant", "read,write", "--common-name", "gate-17")
    first_response = send_addition(1)
    require_setup(first_response[0] == 200, "status 200 for the first attempt", first_response)
    links.delay_seconds[leader_id, follower_id] = 0.2
    time.sleep(5)
    change_principal("revoke", "gate-old")
    change_principal("add", "gate-new", "--grant", "read,write", "--common-name", "gate-17")
    time.sleep(3 if os.environ.get("CASE_CONTROL") == "1" else 0)
    response = send_addition(2)
    links.delay_seconds.clear()
    value = cluster.get_value("counter")
    return value == "1", f"the request gets {response}, and the counter is {value}"


run_case(check_request, "the request gets 401, and the counter is 1")
