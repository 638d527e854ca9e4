"""The peer port accepts a member certificate from a CA for clients in ca.crt, once that certificate has answered at a member's address.

Input: three nodes of 0.1.0 trust a client CA without usage limits in ca.crt. They are upgraded, and "upgrade finalize" is attempted.
Node 3 stops. A certificate of that CA with its URI answers handshakes on its peer port, and asks node 1 for a record.
Expected: a refusal.
Actual: the record is returned.
CASE_CONTROL=1 puts the CA in client-ca.crt. The case needs LEDGERKV_TEST_OLD_BINARY."""
import contextlib
import os
import socket
import ssl
import sys
import threading

import harness


def start_tls_server(port, certificate):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate.path, certificate.key_path)
    listener = socket.create_server(("127.0.0.1", port))

    def accept_connections():
        while True:
            with contextlib.suppress(OSError):
                context.wrap_socket(listener.accept()[0], server_side=True).close()

    threading.Thread(target=accept_connections, daemon=True).start()


def check_behavior():
    new_binary, old_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_OLD_BINARY")
    harness.require_setup(old_binary, "the path of release 0.1.0 in LEDGERKV_TEST_OLD_BINARY", old_binary)
    sys.argv[1] = old_binary
    cluster, client_ca = harness.Cluster(3), harness.Certificate("client CA")
    for node_id in cluster.node_ids:
        client_ca.append_to_file(cluster.get_node_directory(node_id) / ("client-ca.crt" if os.environ.get("CASE_CONTROL") else "ca.crt"))
    cluster.start_all_nodes()
    version = harness.parse_version(cluster.put_value("container", "confidential value"))
    sys.argv[1] = new_binary
    for node_id in cluster.node_ids:
        cluster.stop_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_ready(*cluster.node_ids)
    finalization = cluster.run_client("upgrade", "finalize", check=False)
    cluster.wait_until_signed()
    ledger_id = cluster.get_ledger_id()
    certificate = harness.Certificate("device", client_ca, [harness.CLIENT_AUTH, harness.SERVER_AUTH], uri=f"ledgerkv://{ledger_id}/node/3")
    cluster.stop_nodes(3)
    start_tls_server(cluster.peer_ports[3], certificate)
    headers = {"Sec-Ledger-Peer-Protocol": "1", "Ledger-Id": ledger_id, "Ledger-Sender": "3", "Ledger-Receiver": "1", "Ledger-Instance": "test",
               "Ledger-Max-Cluster-Version": "2", "Ledger-Min-Cluster-Version": "2"}
    context = harness.create_tls_context(cluster.config_directory / "admin/ca.crt", certificate.path, certificate.key_path)
    status, content = harness.send_http_request(cluster.peer_ports[1], "GET", f"/catchup/v1/frames?first={version}&last={version}", headers=headers, tls_context=context)
    harness.require_setup(status in (0, 200, 401, 403), "a result that authentication decides", f"{status} {content}")
    return status != 200, f"status {status}; the response has the value: {'confidential value' in content.get('text', '')}; upgrade finalize exited with {finalization.returncode}"


harness.run_case(check_behavior, "the peer port refuses the certificate")
