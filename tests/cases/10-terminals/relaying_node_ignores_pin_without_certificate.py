"""Input: that of relaying_node_ignores_pinned_certificate, but an HTTP request pins the certificate by its hash, without the field "certificates".
Expected: 403 or 503.
Actual: the write commits as "gates". The node does not learn the common name, so it cannot supersede the record of "gates".

With CASE_CONTROL=1 no link is cut."""
import hashlib
import ssl

from harness import require_setup, run_case
from relaying_node_ignores_pinned_certificate import check_write


def pin_by_hash(cluster, node_id, certificate):
    credential = {"certificate_sha256": hashlib.sha256(ssl.PEM_cert_to_DER_cert(certificate.path.read_text())).hexdigest()}
    response = cluster.send_request(node_id, "PUT", "/v1/principals/gate-7", {"grants": [{"prefix": "container/", "rights": ["write"]}], "credentials": [credential]})
    require_setup(response[0] == 200, "the certificate is pinned", response)


run_case(lambda: check_write(pin_by_hash), "status 403 or 503")
