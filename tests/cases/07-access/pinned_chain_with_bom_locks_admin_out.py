"""Input: an admin runs "principal rotate admin --pin-cert FILE". FILE holds its certificate and then the issuer's, and is saved as UTF-8 with a byte order mark.
Expected: the first certificate is pinned, which is the one that OpenSSL reads from FILE; or the command fails and the token stays valid.
Actual: the first PEM block is skipped without a message. The command pins the issuer's certificate, drops the token and exits with status 0. Both credentials get 401.
CASE_CONTROL=1 omits the byte order mark."""
import os

from harness import CLIENT_AUTH, Certificate, create_tls_context, format_result, run_case, send_http_request, start_cluster


def check_behavior():
    cluster, issuer = start_cluster(1), Certificate("company CA")
    certificate, path = Certificate("admin", issuer, [CLIENT_AUTH]), cluster.directory / "chain.pem"
    path.write_text(certificate.path.read_text() + issuer.path.read_text(), encoding="utf-8" if os.environ.get("CASE_CONTROL") else "utf-8-sig")
    cluster.add_principal("second", "admin")  # The only admin would need --keep-current for any certificate.
    result = cluster.run_client("principal", "rotate", "admin", "--pin-cert", path, check=False)
    tls_context = create_tls_context(cluster.config_directory / "admin/ca.crt", path, certificate.key_path)
    certificate_status = send_http_request(cluster.client_ports[1], "GET", "/v1/whoami", tls_context=tls_context)[0]
    token_status = cluster.send_request(1, "GET", "/v1/whoami")[0]
    return (certificate_status if result.returncode == 0 else token_status) == 200, f"{format_result(result)}; the certificate gets {certificate_status}, and the token {token_status}"


run_case(check_behavior, "the admin keeps access")
