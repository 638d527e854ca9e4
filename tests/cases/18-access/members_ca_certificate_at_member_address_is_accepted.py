#!/usr/bin/env python3
"""A certificate from the members' own CA reads records on the peer port without a signing key, once it has answered at a stopped member's address.

Input: three nodes with the operator's CA. Node 3 stops. Another certificate of that CA with its URI answers handshakes on its peer port, and asks node 1 for a record.
CASE_CONTROL=1 does not answer at that address.
Expected: a refusal, since the holder lacks the signing key of node 3.
Actual: status 200 with the value. The input equals that of a node that went back to release 0.3.0 and was renewed."""
import contextlib
import os
import socket
import ssl
import threading

import harness


def start_tls_server(port: int, certificate: harness.Certificate) -> None:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate.path, certificate.key_path)
    listener = socket.create_server(("127.0.0.1", port))

    def accept_connections() -> None:
        while True:
            with contextlib.suppress(OSError):
                context.wrap_socket(listener.accept()[0], server_side=True).close()

    threading.Thread(target=accept_connections, daemon=True).start()


def check_behavior() -> tuple[bool, str]:
    authority = harness.Certificate("members")
    cluster = harness.start_cluster(3, *authority.get_ca_flags())
    version = harness.parse_version(cluster.put_value("container", "confidential value"))
    cluster.wait_until_signed()
    ledger_id = cluster.get_ledger_id()
    certificate = harness.Certificate("device", authority, [harness.CLIENT_AUTH, harness.SERVER_AUTH], uri=f"ledgerkv://{ledger_id}/node/3")
    cluster.stop_nodes(3)
    if os.environ.get("CASE_CONTROL") != "1":
        start_tls_server(cluster.peer_ports[3], certificate)
    headers = {"Sec-Ledger-Peer-Protocol": "1", "Ledger-Id": ledger_id, "Ledger-Sender": "3", "Ledger-Receiver": "1", "Ledger-Instance": "test",
               "Ledger-Max-Cluster-Version": "255", "Ledger-Min-Cluster-Version": "2"}
    context = harness.create_tls_context(cluster.config_directory / "admin/ca.crt", certificate.path, certificate.key_path)
    status, content = harness.send_http_request(cluster.peer_ports[1], "GET", f"/catchup/v1/frames?first={version}&last={version}", headers=headers, tls_context=context)
    harness.require_setup(status in (0, 200, 401, 403), "a result that authentication decides", f"{status} {content}")
    return status != 200, f"status {status}; the response has the value: {'confidential value' in content.get('text', '')}"


harness.run_case(check_behavior, "the peer port refuses the certificate")
