"""Verifies the statement with which a ledger's succession key appoints its successor. docs/reference/writing-a-client.md has the rules."""

from __future__ import annotations

import base64
import hashlib
import re
from dataclasses import dataclass

_ADDRESS = r"(?:[\w.-]{1,253}|\[[0-9A-Fa-f:.]{1,45}\]):[0-9]{1,5}"
_ANNOUNCEMENT_PATTERN = re.compile(rf"([0-9]{{1,19}}) ([A-Za-z0-9+/]{{43}}=)((?: {_ADDRESS}){{0,16}})", re.ASCII)
_STATEMENT_PATTERN = re.compile(
    rf"([A-Za-z0-9+/]{{86}}==) (ledgerkv-succession-v1 ([0-9a-f]{{32}}) ([0-9a-f]{{32}}) ([0-9]{{1,20}}\.[0-9]{{1,20}}) [0-9a-f]{{64}}((?: {_ADDRESS})+))", re.ASCII
)


@dataclass(frozen=True)
class Announcement:
    """The value of the header Ledger-Succession."""

    version: int
    public_key: str
    standby_addresses: tuple[str, ...] = ()

    def format_text(self) -> str:
        return " ".join((str(self.version), self.public_key, *self.standby_addresses))


@dataclass(frozen=True)
class Succession:
    """Says that another ledger has taken the place of the client's."""

    predecessor_id: str
    successor_id: str
    last_kept_transaction_id: str
    """Any later transaction of the predecessor is lost, even if it was reported as committed."""
    addresses: tuple[str, ...]


def parse_announcement(text: object) -> Announcement | None:
    match = _ANNOUNCEMENT_PATTERN.fullmatch(text) if isinstance(text, str) else None
    return Announcement(int(match[1]), match[2], tuple(match[3].split())) if match else None


def open_statement(signed: object, public_key: str, predecessor_id: str) -> Succession | None:
    """Returns None unless public_key has signed a successor of ledger predecessor_id."""
    match = _STATEMENT_PATTERN.fullmatch(signed) if isinstance(signed, str) else None
    if match is None or match[3] != predecessor_id or match[4] == predecessor_id:
        return None
    if not verify_signature(base64.b64decode(public_key), match[2].encode(), base64.b64decode(match[1])):
        return None
    return Succession(match[3], match[4], match[5], tuple(match[6].split()))


# The standard library has no Ed25519, and the client has no dependency. This is the verification of RFC 8032, section 5.1. It handles no secret.
_PRIME = 2**255 - 19
_GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
_CURVE_D = -121665 * pow(121666, -1, _PRIME) % _PRIME
_ENCODED_BASE_POINT = (4 * pow(5, -1, _PRIME) % _PRIME).to_bytes(32, "little")

# The extended coordinates X, Y, Z and T.
_Point = tuple[int, int, int, int]


def _decode_point(encoded: bytes) -> _Point | None:
    x_parity, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    x_squared = (y * y - 1) * pow(_CURVE_D * y * y + 1, -1, _PRIME) % _PRIME
    x = pow(x_squared, (_PRIME + 3) // 8, _PRIME)
    if x * x % _PRIME != x_squared:
        x = x * pow(2, (_PRIME - 1) // 4, _PRIME) % _PRIME
    if y >= _PRIME or x * x % _PRIME != x_squared or x == 0 and x_parity:
        return None
    x = x if x % 2 == x_parity else _PRIME - x
    return x, y, 1, x * y % _PRIME


def _add_points(left: _Point, right: _Point) -> _Point:
    differences, sums = (left[1] - left[0]) * (right[1] - right[0]), (left[1] + left[0]) * (right[1] + right[0])
    t_product, z_product = 2 * _CURVE_D * left[3] * right[3], 2 * left[2] * right[2]
    e, f, g, h = sums - differences, z_product - t_product, z_product + t_product, sums + differences
    return e * f % _PRIME, g * h % _PRIME, f * g % _PRIME, e * h % _PRIME


def _multiply_point(scalar: int, point: _Point) -> _Point:
    product: _Point = (0, 1, 1, 0)
    for bit in bin(scalar)[2:]:
        product = _add_points(product, product)
        if bit == "1":
            product = _add_points(product, point)
    return product


def verify_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    if len(public_key) != 32 or len(signature) != 64:
        return False
    base, key, commitment = _decode_point(_ENCODED_BASE_POINT), _decode_point(public_key), _decode_point(signature[:32])
    response = int.from_bytes(signature[32:], "little")
    if base is None or key is None or commitment is None or response >= _GROUP_ORDER:
        return False
    challenge = int.from_bytes(hashlib.sha512(signature[:32] + public_key + message).digest(), "little") % _GROUP_ORDER
    left, right = _multiply_point(response, base), _add_points(commitment, _multiply_point(challenge, key))
    return all((left[index] * right[2] - right[index] * left[2]) % _PRIME == 0 for index in (0, 1))
