"""Input: the link between a follower and the leader is cut, so the follower relays. A certificate that "gates" (write on every key) admitted by its
common name is pinned to "gate-7", which has only write on container/. 8 s later the certificate writes the key customs/release through that follower.
Expected: 403 or 503. A pinned certificate takes precedence over its common name, and a new credential works at once on every node (docs/operations/security.md).
Actual: the write commits as "gates", for as long as the link is cut. The leader checks only whether the record of "gates" has changed.

With CASE_CONTROL=1 no link is cut."""
import os
import time

from harness import CLIENT_AUTH, Certificate, Cluster, create_tls_context, require_setup, run_case, send_http_request
from relayed_addition_retry_times_out_links import PeerLinks


def pin_with_command(cluster, node_id, certificate):
    cluster.run_client("principal", "add", "gate-7", "--grant=write:container/", "--pin-cert", certificate.path, *cluster.get_endpoint_flags(node_id))


def check_write(pin_certificate=pin_with_command):
    authority = Certificate("ca")
    cluster, certificate = Cluster(3, *authority.get_ca_flags()), Certificate("gates", authority, [CLIENT_AUTH])
    links, context = PeerLinks(cluster), create_tls_context(authority.path, certificate.path, certificate.key_path)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    cluster.run_client("principal", "add", "gates", "--grant=read,write", "--common-name=gates")
    cluster.wait_until_signed()
    leader_id = cluster.get_status()["leader_id"]
    follower_id, relay_id = leader_id % 3 + 1, (leader_id + 1) % 3 + 1
    if os.environ.get("CASE_CONTROL") != "1":
        links.allow_only((leader_id, relay_id), (follower_id, relay_id))
    pin_certificate(cluster, leader_id, certificate)
    time.sleep(8)

    def write_key(node_id):
        return send_http_request(cluster.client_ports[node_id], "POST", "/v1/transactions", {"writes": [{"key": "customs/release", "value": "1"}]}, tls_context=context)

    response = write_key(leader_id)
    require_setup(response[0] == 403, "status 403 from the leader", response)
    responses = [write_key(follower_id) for _ in range(3)]
    return all(status in (403, 503) for status, _ in responses), str(responses[-1])


if __name__ == "__main__":
    run_case(check_write, "status 403 or 503")
