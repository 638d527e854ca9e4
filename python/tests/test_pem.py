"""Tests of PEM files as editors save them and shells concatenate them."""

import datetime
import tempfile
import unittest
from collections.abc import Callable
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from ledgerkv import load_credentials


def create_authority(common_name: str) -> tuple[str, str]:
    key, name = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string(f"CN={common_name}")
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, datetime.datetime(2020, 1, 1), datetime.datetime(2120, 1, 1))
    certificate = builder.add_extension(x509.BasicConstraints(True, None), True).sign(key, hashes.SHA256())
    encoding = serialization.Encoding.PEM
    return certificate.public_bytes(encoding).decode(), key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()).decode()


class PEMTest(unittest.TestCase):
    def setUp(self) -> None:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.directory = Path(directory.name)
        (self.first, self.key), (self.second, _) = create_authority("first"), create_authority("second")

    def test_every_format_loads_all_blocks(self) -> None:
        encoders: list[Callable[[str], bytes]] = [
            str.encode, lambda text: text.encode("utf-8-sig"), lambda text: text.encode("utf-16"), lambda text: text.strip().encode(),
            lambda text: text.replace("\n", "\r\n").encode(), lambda text: text.replace("\n", " \n\n  ").encode()]
        for first_index, encode_first in enumerate(encoders):
            for second_index, encode_second in enumerate(encoders):
                with self.subTest(first_index=first_index, second_index=second_index):
                    for name in ("ca.crt", "client.crt"):
                        (self.directory / name).write_bytes(encode_first(self.first) + encode_second(self.second))
                    (self.directory / "client.key").write_bytes(encode_first(self.key))
                    context = load_credentials(self.directory).tls_context
                    assert context is not None
                    self.assertEqual(len(context.get_ca_certs()), 2)

    def test_damaged_block_is_an_error(self) -> None:
        text = self.second
        for damaged in (text[1:], text[:200], text[200:], "#" + text, text[:100] + "!" + text[101:], text.replace(text.splitlines()[2], "")):
            for content in (damaged + self.first, self.first + damaged):
                (self.directory / "ca.crt").write_text(content)
                with self.assertRaisesRegex(ValueError, "ca.crt: PEM block . is damaged"):
                    load_credentials(self.directory)

    def test_text_between_blocks_is_ignored(self) -> None:
        for text in ("friendlyName: BACKEND CERTIFICATE", "Issuer: CN = FRONT END CERTIFICATE", "END ENTITY CERTIFICATE", "subject=A--END", "-----END OF ROOTS-----"):
            (self.directory / "ca.crt").write_text(f"{text}\n{self.first}{text}\n{self.second}{text}")
            context = load_credentials(self.directory).tls_context
            assert context is not None
            self.assertEqual(len(context.get_ca_certs()), 2)
