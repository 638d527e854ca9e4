"""The peer port accepts a member certificate from a CA for clients in ca.crt, once that certificate has answered at a member's address.

Input: three nodes of 0.2.0 trust a client CA without usage limits in ca.crt, and are upgraded. The operator runs "upgrade finalize", and
moves that CA to client-ca.crt on each node that a refusal names, one node per attempt. Node 3 then stops. A certificate of that CA with
its URI answers handshakes on its peer port, and asks node 1 for a record.
Expected: the finalize step is refused while any node has that CA in ca.crt, and afterwards the peer port refuses the certificate.
Actual: with a cluster of 0.1.0, which kept serving after the refused finalize step, the record was returned.
CASE_CONTROL=1 puts the CA in client-ca.crt at once. The case needs LEDGERKV_TEST_PREVIOUS_BINARY."""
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
    new_binary, old_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY")
    harness.require_setup(old_binary, "the path of release 0.2.0 in LEDGERKV_TEST_PREVIOUS_BINARY", old_binary)
    sys.argv[1] = old_binary
    cluster, client_ca = harness.Cluster(3), harness.Certificate("client CA")
    member_authorities = (cluster.get_node_directory(1) / "ca.crt").read_text()
    for node_id in cluster.node_ids:
        client_ca.append_to_file(cluster.get_node_directory(node_id) / ("client-ca.crt" if os.environ.get("CASE_CONTROL") else "ca.crt"))
    cluster.start_all_nodes()
    version = harness.parse_version(cluster.put_value("container", "confidential value"))
    sys.argv[1] = new_binary
    for node_id in cluster.node_ids:
        cluster.stop_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_ready(*cluster.node_ids)
    for node_id in [] if os.environ.get("CASE_CONTROL") else cluster.node_ids:
        refusal = cluster.run_client("upgrade", "finalize", check=False)
        if refusal.returncode == 0 or f"ca.crt of node {node_id}" not in refusal.stdout + refusal.stderr:
            return False, f"while node {node_id} trusts the CA, upgrade finalize has {harness.format_result(refusal)}"
        client_ca.append_to_file(cluster.get_node_directory(node_id) / "client-ca.crt")
        (cluster.get_node_directory(node_id) / "ca.crt").write_text(member_authorities)
        harness.require_setup(harness.wait_until(lambda: not cluster.get_status(node_id).get("unused_cas"), 20), f"node {node_id} rereads ca.crt", None)
    cluster.run_client("upgrade", "finalize")
    cluster.wait_until_signed()
    ledger_id = cluster.get_ledger_id()
    certificate = harness.Certificate("device", client_ca, [harness.CLIENT_AUTH, harness.SERVER_AUTH], uri=f"ledgerkv://{ledger_id}/node/3")
    cluster.stop_nodes(3)
    start_tls_server(cluster.peer_ports[3], certificate)
    headers = {"Sec-Ledger-Peer-Protocol": "1", "Ledger-Id": ledger_id, "Ledger-Sender": "3", "Ledger-Receiver": "1", "Ledger-Instance": "test",
               "Ledger-Max-Cluster-Version": "255", "Ledger-Min-Cluster-Version": "2"}
    context = harness.create_tls_context(cluster.config_directory / "admin/ca.crt", certificate.path, certificate.key_path)
    status, content = harness.send_http_request(cluster.peer_ports[1], "GET", f"/catchup/v1/frames?first={version}&last={version}", headers=headers, tls_context=context)
    harness.require_setup(status in (0, 200, 401, 403), "a result that authentication decides", f"{status} {content}")
    return status != 200, f"status {status}; the response has the value: {'confidential value' in content.get('text', '')}"


harness.run_case(check_behavior, "the peer port refuses the certificate")
