"""A node takes the root of its own certificate chain for an unused CA if ca.crt lists the root first, and "upgrade finalize" is refused.

Input: a one-node cluster of release 0.2.0 (LEDGERKV_TEST_PREVIOUS_BINARY) with the operator's own three-level PKI. ca.crt holds the root, the policy CA and
  the issuing CA, in this order. The node is upgraded, and the operator runs "upgrade finalize".
Expected: it succeeds, as with commit 1ef112a and with the reverse order of the same certificates.
Actual: it is refused, because "no member has" a certificate from the root.

With CASE_CONTROL=1 ca.crt has the reverse order."""
import os
import sys
import unittest.mock

import harness


def create_intermediate_authority(name, issuer):
    """Returns a CA certificate whose issuer name and signature are those of issuer."""
    encode_sequence, sign_message = harness.encode_sequence, harness.sign_message

    def encode_with_issuer(*elements):
        is_certificate_body = len(elements) == 8
        return encode_sequence(*elements[:3], issuer.subject, *elements[4:]) if is_certificate_body else encode_sequence(*elements)

    with unittest.mock.patch.multiple(harness, encode_sequence=encode_with_issuer, sign_message=lambda _, body: sign_message(issuer.private_key, body)):
        return harness.Certificate(name)


def check_behavior():
    authorities = [harness.Certificate("root")]
    for name in "policy", "issuing":
        authorities.append(create_intermediate_authority(name, authorities[-1]))
    old_binary = os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY")
    harness.require_setup(old_binary, "LEDGERKV_TEST_PREVIOUS_BINARY", "no value")
    with unittest.mock.patch.object(sys, "argv", [sys.argv[0], old_binary]):
        cluster = harness.Cluster(1, *authorities[-1].get_ca_flags())
        ordered = authorities[::-1] if os.environ.get("CASE_CONTROL") else authorities
        for directory in cluster.get_node_directory(1), cluster.config_directory / "admin":
            (directory / "ca.crt").write_text("".join(authority.path.read_text() for authority in ordered))
        cluster.start_all_nodes()
    cluster.put_value("key", "1")
    cluster.stop_nodes()
    cluster.start_all_nodes()
    result = cluster.run_client("upgrade", "finalize", check=False)
    return result.returncode == 0, f"exit status {result.returncode} with {result.stdout[-250:]!r}"


harness.run_case(check_behavior, "upgrade finalize succeeds")
