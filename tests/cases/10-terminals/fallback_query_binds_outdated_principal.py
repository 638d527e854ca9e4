"""Input: three proxies add one token to the requests of clients that have no credential. Node 3 is cut off, and the token passes from "gate" to "gate-2".
8 s later, 24 new Python clients, whose endpoints are the three proxies, each write once. The links are then restored, and each client writes again.
Expected: every write commits. A new credential works at once on every node (docs/operations/security.md), and no client has written as "gate".
Actual: a client that starts at node 3 gets unauthenticated, with the outcome unknown, for every write until it is recreated. Its first query for the name is the
empty POST with "Ledger-Principal: ?", which node 3 answers from its outdated principals.

With CASE_CONTROL=1 no link is cut. CASE_CLIENT_DIRECTORY selects another Python client, and CASE_RELAY=1 cuts only the link to the leader."""
import hashlib
import http.client
import os
import shutil
import sys
import time

from harness import Cluster, SilentRequestHandler, create_directory, create_tls_context, read_token_header, require_setup, run_case, start_http_server
from relayed_addition_retry_times_out_links import PeerLinks

sys.path.insert(0, os.environ.get("CASE_CLIENT_DIRECTORY", "python"))
from ledgerkv import Client, LedgerError, Put, Transaction, load_credentials


def start_token_proxy(node_port, token_header):
    class ProxyHandler(SilentRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            upstream = http.client.HTTPSConnection("127.0.0.1", node_port, context=create_tls_context(None))
            upstream.request(self.command, self.path, body or None, {**self.headers, **token_header})
            response = upstream.getresponse()
            content = response.read()
            upstream.close()
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = forward_request

    return f"http://127.0.0.1:{start_http_server(ProxyHandler)}"


def commit_write(client):
    try:
        client.commit_transaction(Transaction([Put("key", b"1")]))
        return "committed"
    except LedgerError as error:
        return f"{error.code}/{error.outcome}: {error.message}"


def check_new_clients():
    cluster = Cluster(3)
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    token_directory = cluster.add_principal("gate", "read,write")
    cluster.wait_until_signed()
    leader_id = cluster.get_status()["leader_id"]
    lagging_id, other_id = leader_id % 3 + 1, (leader_id + 1) % 3 + 1
    endpoints = [start_token_proxy(cluster.client_ports[node_id], read_token_header(token_directory)) for node_id in cluster.node_ids]
    if os.environ.get("CASE_CONTROL") != "1":
        links.allow_only((leader_id, other_id), *([(lagging_id, other_id)] if os.environ.get("CASE_RELAY") else []))
    cluster.run_client("principal", "revoke", "gate", *cluster.get_endpoint_flags(leader_id))
    credentials = [{"token_sha256": hashlib.sha256((token_directory / "token").read_text().strip().encode()).hexdigest()}]
    response = cluster.send_request(leader_id, "PUT", "/v1/principals/gate-2", {"grants": [{"prefix": "", "rights": ["read", "write"]}], "credentials": credentials})
    require_setup(response[0] == 200, "the token passes to gate-2", response)
    time.sleep(8)
    directory = create_directory("terminal")
    (directory / "endpoints").write_text("\n".join(endpoints) + "\n")
    if os.environ.get("CASE_OWN_TOKEN"):
        shutil.copy(token_directory / "token", directory)
    clients = [Client(load_credentials(directory)) for _ in range(24)]
    first_results = [commit_write(client) for client in clients]
    links.allow_only((1, 2), (1, 3), (2, 3))
    cluster.require_ready(*cluster.node_ids)
    cluster.wait_until_signed()
    later_results = [commit_write(client) for client in clients]
    for client in clients:
        client.close()
    first_failures, later_failures = ([result for result in results if result != "committed"] for results in (first_results, later_results))
    return not first_failures + later_failures, f"{len(first_failures)} of {len(clients)} clients fail, and {len(later_failures)} after the links are restored {later_failures[:1]}"


run_case(check_new_clients, "every write commits")
