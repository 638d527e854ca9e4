"""A pinned certificate gets the outcome of a principal as which it was never accepted, and its own write is dropped.

Input: one node. "office" adds 1 with its token and an Idempotency-Key. The admin pins a certificate to "gate-17", and later gives its common
name, which had no holder, to "office". The certificate sends its first request, with the same key and content. CASE_CONTROL=1 gives "office" another name.
Expected: it executes, since keys are scoped to the principal (ACCESS-5), and the pin has always taken precedence.
Actual: it gets status 200 with the transaction ID of "office", and does not execute."""
import os

import harness

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
ADDITION = {"writes": [{"key": "arrivals", "add": 1}]}


def start_cluster_with_certificate():
    cluster, authority = harness.Cluster(1), harness.Certificate("terminals")
    authority.append_to_file(cluster.get_node_directory(1) / "client-ca.crt")
    cluster.start_all_nodes()
    return cluster, harness.Certificate("gate", authority, [harness.CLIENT_AUTH])


def send_addition(cluster, certificate, idempotency_key):
    context = harness.create_tls_context(None, certificate.path, certificate.key_path)
    return harness.send_http_request(cluster.client_ports[1], "POST", "/v1/transactions", ADDITION, {"Idempotency-Key": idempotency_key}, context)


def check_behavior():
    cluster, certificate = start_cluster_with_certificate()
    token_header = harness.read_token_header(cluster.add_principal("office", "read,write"))
    other = cluster.send_request(1, "POST", "/v1/transactions", ADDITION, {**token_header, "Idempotency-Key": "scan-1"})
    cluster.run_client("principal", "add", "gate-17", "--grant", "read,write", "--pin-cert", certificate.path)
    record = cluster.send_request(1, "GET", "/v1/principals/office")[1]
    credentials = [*record["credentials"], {"common_name": "other" if IS_CONTROL else "gate"}]
    change = cluster.send_request(1, "PUT", "/v1/principals/office", {"grants": record["grants"], "credentials": credentials, "transaction_id": record["transaction_id"]})
    harness.require_setup(other[0] == change[0] == 200, "status 200 for the addition and the change of office", [other, change])
    first = send_addition(cluster, certificate, "scan-1")
    total = cluster.get_value("arrivals")
    return total == "2", f"office gets {other}, and gate-17 {first}; the total is {total}"


harness.run_case(check_behavior, "both additions execute")
