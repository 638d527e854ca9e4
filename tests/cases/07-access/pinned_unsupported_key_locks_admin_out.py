"""Input: an admin runs "principal rotate admin --pin-cert FILE", and the certificate has an RSA-PSS key, which a node's TLS does not support.
Expected: the command refuses a certificate with which the principal could not authenticate, and the token stays valid.
Actual: it drops the token and exits with status 0. Both credentials get 401.
CASE_KEY_TYPE=ed448 has the same effect. With CASE_CONTROL=1 the key type is RSA. The case needs openssl."""
import os
import subprocess

from harness import create_tls_context, format_result, run_case, send_http_request, start_cluster


def check_behavior():
    cluster = start_cluster(1)
    key_type = "rsa:2048" if os.environ.get("CASE_CONTROL") else os.environ.get("CASE_KEY_TYPE", "rsa-pss")
    certificate_path, key_path = cluster.directory / "client.crt", cluster.directory / "client.key"
    subprocess.run(["openssl", "req", "-x509", "-nodes", "-newkey", key_type, "-subj", "/CN=admin", "-keyout", key_path, "-out", certificate_path], check=True, capture_output=True)
    cluster.add_principal("second", "admin")  # The only admin would need --keep-current for any certificate.
    result = cluster.run_client("principal", "rotate", "admin", "--pin-cert", certificate_path, check=False)
    tls_context = create_tls_context(cluster.config_directory / "admin/ca.crt", certificate_path, key_path)
    certificate_status = send_http_request(cluster.client_ports[1], "GET", "/v1/whoami", tls_context=tls_context)[0]
    token_status = cluster.send_request(1, "GET", "/v1/whoami")[0]
    return 200 in (certificate_status, token_status), f"{format_result(result)}; the certificate gets {certificate_status}, and the token {token_status}"


run_case(check_behavior, "the admin keeps access")
