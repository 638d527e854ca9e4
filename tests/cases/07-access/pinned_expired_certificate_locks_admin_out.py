"""Input: an admin runs "principal rotate admin --pin-cert FILE", and FILE holds a certificate that has expired.
Expected: the command refuses a change that leaves no admin with a usable credential, and the token stays valid.
Actual: it drops the token and exits with status 0. Both credentials get 401.
With CASE_CONTROL=1 the certificate is valid."""
import os

from harness import CLIENT_AUTH, Certificate, create_tls_context, format_result, run_case, send_http_request, start_cluster


def check_behavior():
    cluster = start_cluster(1)
    certificate = Certificate("admin", Certificate("company CA"), [CLIENT_AUTH], lifetime_seconds=3600 if os.environ.get("CASE_CONTROL") else -3600)
    cluster.add_principal("second", "admin")  # The only admin would need --keep-current for any certificate.
    result = cluster.run_client("principal", "rotate", "admin", "--pin-cert", certificate.path, check=False)
    tls_context = create_tls_context(cluster.config_directory / "admin/ca.crt", certificate.path, certificate.key_path)
    certificate_status = send_http_request(cluster.client_ports[1], "GET", "/v1/whoami", tls_context=tls_context)[0]
    token_status = cluster.send_request(1, "GET", "/v1/whoami")[0]
    return 200 in (certificate_status, token_status), f"{format_result(result)}; the certificate gets {certificate_status}, and the token {token_status}"


run_case(check_behavior, "the admin keeps access")
