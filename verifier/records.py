"""Decodes record bodies, and checks the rules that need no other record."""

import re
from dataclasses import dataclass
from enum import IntEnum
from hashlib import sha256

from codec import (
    HASH_SIZE,
    BodyReader,
    CheckError,
    decode_integer,
    encode_u32,
    encode_u64,
    require_equal,
    require_range,
    require_that,
)

MAXIMUM_TIME = 2**63 - 1
MAXIMUM_CLUSTER_VERSION = 3
MAXIMUM_MEMBER_COUNT = 100
MAXIMUM_ADDRESS_SIZE = 300
DIGEST_MODULUS = 2**256
FLAG_DELETE, FLAG_REPLACES, FLAG_EXPIRES = 1, 2, 4
FLAG_TIME_BOUND = 0x80
TIME_BOUND_UNIT_MS = 250
MAXIMUM_TIME_BOUND = (2**63 - 1) // (TIME_BOUND_UNIT_MS * 10**6)


class Kind(IntEnum):
    GENESIS = 1
    TRANSACTION = 2
    SNAPSHOT = 3
    CHECKPOINT = 4
    MEMBERSHIP = 5
    UPGRADE = 6


@dataclass(frozen=True)
class Write:
    key: bytes
    value: bytes | None  # None for a delete.
    previous_version: int
    replaced_hash: int | None


@dataclass(frozen=True)
class Transaction:
    principal: bytes
    client_id: bytes
    request_number: int
    writes: list[Write]


@dataclass(frozen=True)
class Member:
    public_key: bytes
    is_learner: bool


@dataclass(frozen=True)
class Membership:
    previous_version: int
    highest_id: int
    members: dict[int, Member]


@dataclass(frozen=True)
class Upgrade:
    cluster_version: int


@dataclass(frozen=True)
class Record:
    kind: Kind
    term: int
    version: int
    time: int
    time_bound_ms: int | None
    content: Transaction | Membership | Upgrade | bytes


def compute_entry_hash(version: int, key: bytes, value: bytes) -> int:
    return decode_integer(sha256(b"\x02" + encode_u64(version) + encode_u32(len(key)) + key + value).digest())


def parse_transaction_id(text: str) -> tuple[int, int]:
    """Returns the term and the version."""
    match = re.fullmatch(r"([1-9][0-9]{0,19})\.([1-9][0-9]{0,19})", text)
    if not match:
        raise CheckError(f"transaction ID {text!r} is not <term>.<version>")
    return require_range("the term", int(match[1]), 1), require_range("the version", int(match[2]), 1)


def _read_write(reader: BodyReader, version: int) -> Write:
    flags = require_range("a write's flags", reader.read_u8(), 0, FLAG_EXPIRES | FLAG_REPLACES)
    require_that(flags != FLAG_EXPIRES | FLAG_DELETE, "a delete has the flag expires")
    key = reader.read_bytes()
    value = None if flags & FLAG_DELETE else reader.read_bytes()
    previous_version = require_range("a write's previous version", reader.read_varint(), 0, version - 1)
    replaced_hash = decode_integer(reader.read_fixed(HASH_SIZE)) if flags & FLAG_REPLACES else None
    require_that(replaced_hash is None or previous_version > 0, "a write replaces a value but has no previous version")
    return Write(key, value, previous_version, replaced_hash)


def _read_transaction(reader: BodyReader, version: int) -> Transaction:
    reader.read_fixed(8)  # The salt.
    principal, client_id, request_number = reader.read_bytes(), reader.read_bytes(), reader.read_varint()
    writes = [_read_write(reader, version) for _ in range(reader.read_varint())]
    require_equal("the number of distinct keys", len({write.key for write in writes}), len(writes))
    return Transaction(principal, client_id, request_number, writes)


def _read_membership(reader: BodyReader) -> Membership:
    reader.read_bytes()  # The principal.
    previous_version, highest_id = reader.read_varint(), reader.read_varint()
    members: dict[int, Member] = {}
    for _ in range(require_range("the member count", reader.read_varint(), 1, MAXIMUM_MEMBER_COUNT)):
        member_id = require_range("a member's ID", reader.read_varint(), max(members, default=0) + 1)
        role = require_range("a member's role", reader.read_u8(), 0, 1)
        reader.read_varint()  # The member to replace.
        members[member_id] = Member(reader.read_bytes(), is_learner=role == 1)
        for name in ("peer", "client"):
            require_range(f"the size of a {name} address", len(reader.read_bytes()), 0, MAXIMUM_ADDRESS_SIZE)
    return Membership(previous_version, highest_id, members)


def _read_upgrade(reader: BodyReader) -> Upgrade:
    cluster_version = require_range("the cluster version", reader.read_u8(), 1, MAXIMUM_CLUSTER_VERSION)
    reader.read_bytes()  # The principal.
    return Upgrade(cluster_version)


def find_record_version(body: bytes) -> int | None:
    """Returns the version that a possibly incomplete body states, whatever its kind."""
    reader = BodyReader(body)
    try:
        reader.read_u8()
        reader.read_varint()
        version = reader.read_varint()
        require_range("the time", reader.read_varint(), 0, MAXIMUM_TIME)
    except CheckError:
        return None
    return version


def decode_record(body: bytes) -> Record:
    reader = BodyReader(body)
    kind_byte = reader.read_u8()
    kind = Kind(require_range("the kind", kind_byte & ~FLAG_TIME_BOUND, min(Kind).value, max(Kind).value))
    term = require_range("the term", reader.read_varint(), 1)
    version = require_range("the version", reader.read_varint(), 1)
    time = require_range("the time", reader.read_varint(), 0, MAXIMUM_TIME)
    time_bound_ms = None
    if kind_byte & FLAG_TIME_BOUND:
        time_bound_ms = TIME_BOUND_UNIT_MS * require_range("the time bound", reader.read_varint(), 1, MAXIMUM_TIME_BOUND)
    content: Transaction | Membership | Upgrade | bytes
    if kind == Kind.TRANSACTION:
        content = _read_transaction(reader, version)
    elif kind == Kind.MEMBERSHIP:
        content = _read_membership(reader)
    elif kind == Kind.UPGRADE:
        content = _read_upgrade(reader)
    else:
        content = reader.read_fixed(HASH_SIZE) if kind == Kind.SNAPSHOT else reader.read_rest()
    require_that(not reader.read_rest(), "bytes follow the last field of the body")
    return Record(kind, term, version, time, time_bound_ms, content)
