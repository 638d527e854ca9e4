"""Input: five nodes, of which one relays. The follower that received "principal add gate-7 --pin-cert" is killed between the pin and the rewrite of
"gates", which has the certificate's common name. The command fails and is not repeated. "principal whoami" names gate-7. 8 s later the certificate
writes the key customs/release through the relaying node.
Expected: 403 or 503, as from the leader.
Actual: the write commits as "gates". Only a repetition of the command completes the rewrite.

CASE_CONTROL=1 kills no node."""
import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CLIENT_AUTH, Certificate, Cluster, create_tls_context, format_result, require_setup, run_case, send_http_request, wait_until
from relayed_addition_retry_times_out_links import PeerLinks


def check_write():
    authority = Certificate("ca")
    cluster, certificate = Cluster(5, *authority.get_ca_flags()), Certificate("gates", authority, [CLIENT_AUTH])
    links, context = PeerLinks(cluster), create_tls_context(authority.path, certificate.path, certificate.key_path)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    cluster.run_client("principal", "add", "gates", "--grant=read,write", "--common-name=gates")
    cluster.wait_until_signed()
    leader_id = cluster.get_status()["leader_id"]
    entry_id, relaying_id, relay_id, _ = (node_id for node_id in cluster.node_ids if node_id != leader_id)
    links.allow_only((relaying_id, relay_id), *(pair for pair in itertools.combinations(cluster.node_ids, 2) if relaying_id not in pair))
    links.delay_seconds.update({(node_id, entry_id): 0.2 for node_id in cluster.node_ids})
    with ThreadPoolExecutor(1) as executor:
        command = executor.submit(cluster.run_client, "principal", "add", "gate-7", "--grant=write:container/", "--pin-cert", certificate.path,
                                  "--timeout=6s", *cluster.get_endpoint_flags(entry_id), check=False)
        require_setup(wait_until(lambda: cluster.send_request(leader_id, "GET", "/v1/principals/gate-7")[0] == 200, 5, 0.005), "the pin commits", "no principal")
        if os.environ.get("CASE_CONTROL") != "1":
            cluster.kill_nodes(entry_id)
    result = command.result()
    time.sleep(8)
    versions = [cluster.send_request(leader_id, "GET", "/v1/principals/" + name)[1]["transaction_id"] for name in ("gates", "gate-7")]
    own = send_http_request(cluster.client_ports[leader_id], "GET", "/v1/whoami", tls_context=context)[1]
    require_setup(own.get("name") == "gate-7", "whoami names gate-7", own)
    response = send_http_request(cluster.client_ports[relaying_id], "POST", "/v1/transactions", {"writes": [{"key": "customs/release", "value": "1"}]}, tls_context=context)
    return response[0] in (403, 503), f"versions {versions}; {response} after {format_result(result)}"


run_case(check_write, "status 403 or 503")
