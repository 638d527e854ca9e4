"""Input: a running node has one CA in client-ca.crt. A second CA is added in an editor that saves UTF-8 with a byte order mark.
Expected: the clients of both CAs are accepted, or the file counts as invalid and the previous CA stays trusted.
Actual: the first PEM block is skipped. Every client of the first CA gets 401, the log has no warning, and ledgerkv_tls_reload_failing is 0.
CASE_CONTROL=1 omits the byte order mark."""
import os
import re
import time

from harness import CLIENT_AUTH, Certificate, create_tls_context, require_setup, run_case, send_http_request, start_cluster


def check_behavior():
    first_authority, second_authority = Certificate("first CA"), Certificate("second CA")
    cluster, certificate = start_cluster(1, "--client-ca", first_authority.path), Certificate("gate", first_authority, [CLIENT_AUTH])
    cluster.run_client("principal", "add", "gate", "--grant", "write", "--common-name", "gate")
    tls_context = create_tls_context(cluster.config_directory / "admin/ca.crt", certificate.path, certificate.key_path)

    def send_write():
        return send_http_request(cluster.client_ports[1], "PUT", "/v1/kv/container", "yard", tls_context=tls_context)[0]

    require_setup((status := send_write()) == 200, "status 200 before the edit", status)
    (cluster.get_node_directory(1) / "client-ca.crt").write_text(first_authority.path.read_text() + second_authority.path.read_text(),
                                                                 encoding="utf-8" if os.environ.get("CASE_CONTROL") else "utf-8-sig")
    time.sleep(2.5)
    status, metrics = send_write(), cluster.send_request(1, "GET", "/metrics")[1]["text"]
    return status == 200, f"status {status}; {re.search('^ledgerkv_tls_reload_failing.*', metrics, re.MULTILINE)[0]}"


run_case(check_behavior, "a client of the first CA keeps access")
