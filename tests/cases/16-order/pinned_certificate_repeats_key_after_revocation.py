"""A retry with an Idempotency-Key executes again after its certificate was pinned and the holder of its common name was revoked.

Input: one node. A certificate adds 1 with a key, as the principal "gates" of its common name. The admin pins it to the new principal
"gate-17", and a retry gets the first outcome. The admin then revokes "gates", and the request is retried again. CASE_CONTROL=1 omits the revocation.
Expected: every retry gets the first outcome, since "a credential that passes to another principal keeps the keys" (docs/reference/api.md, SESSION-7).
Actual: the last retry commits a second time."""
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
    cluster.run_client("principal", "add", "gates", "--grant", "read,write", "--common-name", "gate")
    first = send_addition(cluster, certificate, "scan-1")
    cluster.run_client("principal", "add", "gate-17", "--grant", "read,write", "--pin-cert", certificate.path)
    after_pin = send_addition(cluster, certificate, "scan-1")
    harness.require_setup(first[0] == after_pin[0] == 200, "status 200 before and after the pin", [first, after_pin])
    if not IS_CONTROL:
        cluster.run_client("principal", "revoke", "gates")
    last = send_addition(cluster, certificate, "scan-1")
    return first == after_pin == last, f"the first attempt gets {first}, the retry after the pin {after_pin}, and the last retry {last}"


harness.run_case(check_behavior, "both retries get the first outcome")
