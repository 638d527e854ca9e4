"""Input: every peer link has a delay of 50 ms in each direction, and the link between a follower and the leader is cut, so the follower relays.
300 terminals that only a common name authenticates each send one write to that follower at the same time, with a timeout of 2 s.
Expected: every write commits (docs/internals/failure-detection.md, "Relaying").
Actual: most are refused. Each write fetches the principals from the relay, and holds one of the node's few slots for remote reads for two round trips.

With CASE_CONTROL=1 the certificate is pinned instead."""
import collections
import concurrent.futures
import http.client
import json
import os
import time

from harness import CLIENT_AUTH, Certificate, Cluster, create_tls_context, require_setup, run_case, wait_until
from relayed_addition_retry_times_out_links import PeerLinks

TERMINAL_COUNT = 300


def send_write(connection):
    connection.request("POST", "/v1/transactions?timeout=2s", json.dumps({"writes": [{"key": "key", "value": "1"}]}), {"Content-Type": "application/json"})
    response = connection.getresponse()
    response.read()
    return response.status


def check_writes():
    authority = Certificate("ca")
    cluster, certificate = Cluster(3, *authority.get_ca_flags()), Certificate("gates", authority, [CLIENT_AUTH])
    links, context = PeerLinks(cluster), create_tls_context(authority.path, certificate.path, certificate.key_path)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    credential_flags = ["--pin-cert", certificate.path] if os.environ.get("CASE_CONTROL") == "1" else ["--common-name=gates"]
    cluster.run_client("principal", "add", "gates", "--grant=read,write", *credential_flags)
    cluster.wait_until_signed()
    leader_id = cluster.get_status()["leader_id"]
    follower_id, relay_id = leader_id % 3 + 1, (leader_id + 1) % 3 + 1
    links.delay_seconds = {(sender_id, receiver_id): 0.05 for sender_id in cluster.node_ids for receiver_id in cluster.node_ids}
    links.allow_only((leader_id, relay_id), (follower_id, relay_id))
    time.sleep(3)
    connections = [http.client.HTTPSConnection("127.0.0.1", cluster.client_ports[follower_id], timeout=15, context=context) for _ in range(TERMINAL_COUNT)]
    require_setup(wait_until(lambda: send_write(connections[0]) == 200, 10), "a single write commits through the relay", cluster.read_diagnostics(follower_id)[-400:])
    for connection in connections[1:]:
        connection.connect()
    with concurrent.futures.ThreadPoolExecutor(TERMINAL_COUNT) as executor:
        status_counts = collections.Counter(executor.map(send_write, connections))
    return status_counts[200] == TERMINAL_COUNT, f"the counts by status are {dict(status_counts)}"


run_case(check_writes, f"status 200 for all {TERMINAL_COUNT} writes")
