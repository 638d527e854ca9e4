"""Compares the client's Ed25519 verification with that of the package cryptography."""

import base64
import random
import unittest

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from ledgerkv._succession import open_statement, parse_announcement, verify_signature


def get_public_bytes(key: Ed25519PrivateKey) -> bytes:
    return key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)


class SuccessionTest(unittest.TestCase):
    def test_only_the_signed_bytes_verify(self) -> None:
        generator = random.Random(1)
        for _ in range(30):
            key, message = Ed25519PrivateKey.from_private_bytes(generator.randbytes(32)), generator.randbytes(generator.randrange(1, 200))
            arguments = [get_public_bytes(key), message, key.sign(message)]
            self.assertTrue(verify_signature(*arguments))
            for index, argument in enumerate(arguments):
                altered = bytearray(argument)
                altered[generator.randrange(len(altered))] ^= 1 << generator.randrange(8)
                altered_arguments = [*arguments[:index], bytes(altered), *arguments[index + 1 :]]
                self.assertFalse(verify_signature(*altered_arguments))

    def test_statement_opens_for_its_predecessor_only(self) -> None:
        key = Ed25519PrivateKey.from_private_bytes(bytes(32))
        public_key, text = base64.b64encode(get_public_bytes(key)).decode(), f"ledgerkv-succession-v1 {'a' * 32} {'b' * 32} 2.10 {'c' * 64} db1:7400"
        signed = f"{base64.b64encode(key.sign(text.encode())).decode()} {text}"
        self.assertIsNotNone(open_statement(signed, public_key, "a" * 32))
        self.assertIsNone(open_statement(signed, public_key, "b" * 32))
        for index in range(len(signed)):
            self.assertIsNone(open_statement(signed[:index] + "\0" + signed[index + 1 :], public_key, "a" * 32))
        self.assertIsNone(open_statement(signed + " db2:7400", public_key, "a" * 32))
        self.assertIsNotNone(parse_announcement(f"7 {public_key} db1:7400"))
        self.assertIsNone(parse_announcement(f"7 {public_key} db1"))


if __name__ == "__main__":
    unittest.main()
