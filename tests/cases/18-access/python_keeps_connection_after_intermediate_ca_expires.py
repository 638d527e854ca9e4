"""The Python client keeps using a connection after an intermediate CA of the node's certificate has expired.

Input: a node has a certificate of an intermediate CA that expires after 10 s. A client writes once a second until 3 s after that time.
With CASE_CONTROL=1 the node's own certificate expires instead.
Expected: the last write fails, as that of a new client does.
Actual: it commits over the open connection."""
import os
import ssl
import sys
import time

import harness

sys.path.insert(0, "python")
from ledgerkv import Client, LedgerError, load_credentials

LIFETIME_SECONDS, LONG_LIFETIME_SECONDS = 10, 86400


def create_intermediate_authority(root: harness.Certificate, lifetime_seconds: int) -> harness.Certificate:
    """Returns a CA that root has signed. harness.Certificate makes only a self-signed certificate a CA, so this replaces its issuer and its signature."""
    authority = harness.Certificate("intermediate", lifetime_seconds=lifetime_seconds)
    content = ssl.PEM_cert_to_DER_cert(authority.path.read_text())
    length_end = 6 + content[5] - 0x80  # The signed body follows a header of four bytes, and has a length in the long form.
    fields = content[length_end:length_end + int.from_bytes(content[6:length_end], "big")]
    body = harness.encode_sequence(fields.replace(authority.subject, root.subject, 1))
    signature = harness.encode_der(0x03, b"\x00" + harness.sign_message(root.private_key, body))
    authority.path.write_text(harness.encode_pem("CERTIFICATE", harness.encode_sequence(body, harness.encode_sequence(harness.ECDSA_WITH_SHA256), signature)))
    return authority


def is_write_committed(client: Client) -> bool:
    try:
        client.put_value("gate/1", b"scanned")
    except LedgerError:
        return False
    return True


def check_behavior() -> tuple[bool, str]:
    root, is_control = harness.Certificate("root"), os.environ.get("CASE_CONTROL") == "1"
    cluster = harness.Cluster(1, *root.get_ca_flags())
    authority = create_intermediate_authority(root, LONG_LIFETIME_SECONDS if is_control else LIFETIME_SECONDS)
    certificate = harness.Certificate("node 1", authority, [harness.SERVER_AUTH, harness.CLIENT_AUTH], f"ledgerkv://{cluster.get_ledger_id()}/node/1",
                                      LIFETIME_SECONDS if is_control else LONG_LIFETIME_SECONDS)
    (cluster.get_node_directory(1) / "node.crt").write_text(certificate.path.read_text() + authority.path.read_text())
    (cluster.get_node_directory(1) / "node.key").write_text(certificate.key_path.read_text())
    cluster.start_all_nodes()
    credentials = load_credentials(cluster.config_directory / "admin")
    with Client(credentials, timeout=2) as client, Client(credentials, timeout=2) as new_client:
        harness.require_setup(is_write_committed(client), "a write commits before the expiry", "a failure")
        while time.time() < min(authority.expiry_time, certificate.expiry_time) + 3:
            is_write_committed(client)
            time.sleep(1)
        is_committed = is_write_committed(client)
        harness.require_setup(not is_write_committed(new_client), "a new client refuses the expired chain", "a commit")
    return not is_committed, f"a write 3 s after the expiry {'commits' if is_committed else 'fails'}"


harness.run_case(check_behavior, "no write commits after the node's chain has expired")
