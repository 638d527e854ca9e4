"""Parses trust.json and public keys."""

import json
import re
from dataclasses import dataclass
from hashlib import sha256
from unicodedata import category

from codec import (
    JSONObject,
    check_fields,
    decode_base64,
    decode_integer,
    decode_text,
    parse_json,
    require_equal,
    require_range,
    require_that,
)
from records import MAXIMUM_CLUSTER_VERSION, MAXIMUM_MEMBER_COUNT, MAXIMUM_TIME, Member, Membership, parse_transaction_id

_GENESIS_FIELDS: dict[str, type] = {
    "format_version": int,
    "name": str,
    "ledger_id": str,
    "created_at": int,
    "chunk_size_bytes": int,
    "snapshot_interval": int,
    "members": list,
    "parent": dict,
}
_PARENT_FIELDS: dict[str, type] = {
    "ledger_id": str,
    "transaction_id": str,
    "tree_root": str,
    "state_digest": str,
    "key_count": int,
    "first_term": int,
}
_CONTINUATION_FIELDS: dict[str, type] = {
    "genesis": dict,
    "chain": list,
    "first_version": int,
    "first_chunk_header": str,
    "shared_version": int,
    "keeps_client_ids": bool,
    "complete": bool,
}


@dataclass(frozen=True)
class Parent:
    ledger_id: bytes
    term: int
    version: int
    tree_root: bytes
    state_digest: int
    key_count: int
    first_term: int
    genesis: "Genesis | None"  # None if release 0.1.0 made the restore.
    chain: list[JSONObject]
    first_version: int
    first_chunk_header: bytes


@dataclass(frozen=True)
class Genesis:
    payload: bytes  # The rest of the body of the genesis record.
    origin: str
    cluster_version: int
    ledger_id: bytes
    created_at: int
    chunk_size_bytes: int
    snapshot_interval: int
    membership: Membership
    parent: Parent | None

    def get_record_id(self) -> tuple[int, int]:
        """Returns the term and the version of the genesis record."""
        return (self.parent.first_term, self.parent.version + 1) if self.parent and self.parent.genesis else (1, 1)

    def get_genesis_at(self, version: int) -> "Genesis":
        """Returns this genesis or that of the ancestor that wrote version."""
        if self.parent and self.parent.genesis and version <= self.parent.version:
            return self.parent.genesis.get_genesis_at(version)
        return self

    def find_link(self, ledger_id: bytes) -> Parent | None:
        """Returns the parent field, of this ledger or of an ancestor, that names ledger_id."""
        if not self.parent or self.parent.ledger_id == ledger_id:
            return self.parent
        return self.parent.genesis.find_link(ledger_id) if self.parent.genesis else None

    def find_child_link(self, child: "Genesis") -> Parent | None:
        """Returns the parent field, of child or of an ancestor of it, that names a record of this ledger."""
        if link := child.find_link(self.ledger_id):
            return link
        if child.ledger_id == self.ledger_id or self.find_link(child.ledger_id):
            return None
        parent = self.parent
        while parent and parent.genesis:
            if link := child.find_link(parent.ledger_id):
                return link if link.version <= parent.version else None
            parent = parent.genesis.parent
        return None


@dataclass(frozen=True)
class PublicKey:
    name: str
    key_hash: bytes
    ed25519_key: bytes


def parse_public_keys(origin: str, members: dict[int, Member]) -> dict[int, PublicKey]:
    keys = {}
    for member_id, member in members.items():
        parts = decode_text("a public key", member.public_key).split("+", 2)
        require_equal("the number of parts of a public key", len(parts), 3)
        name, key_data = parts[0], decode_base64("the key data", parts[2])
        require_equal("a key name", name, f"{origin}/node-{member_id}")
        require_that(len(key_data) == 33 and key_data[0] == 1, f"the key of {name} is not an Ed25519 key")
        key_hash = sha256(name.encode() + b"\n" + key_data).digest()[:4]
        require_equal(f"the key hash of {name}", parts[1], key_hash.hex())
        keys[member_id] = PublicKey(name, key_hash, key_data[1:])
    require_equal("the number of distinct keys", len({key.ed25519_key for key in keys.values()}), len(keys))
    return keys


def _decode_hexadecimal(fields: JSONObject, name: str, digit_count: int) -> bytes:
    is_valid = re.fullmatch(f"[0-9a-f]{{{digit_count}}}", fields[name]) is not None
    require_that(is_valid, f"{name} is not {digit_count} lowercase hexadecimal digits")
    return bytes.fromhex(fields[name])


def _parse_parent(fields: JSONObject, child_ledger_id: bytes, cluster_version: int) -> Parent:
    """Also brings the nested objects of fields into their canonical form."""
    ledger_id = _decode_hexadecimal(fields, "ledger_id", 32)
    require_that(ledger_id != child_ledger_id, "the parent has this ledger's ID")
    term, version = parse_transaction_id(fields["transaction_id"])
    genesis = None
    if "genesis" in fields:
        genesis = parse_genesis(json.dumps(fields["genesis"]).encode())
        fields["genesis"] = json.loads(genesis.payload)
        require_range("format_version", cluster_version, max(2, genesis.cluster_version))
        require_equal("the ledger ID of parent.genesis", genesis.ledger_id, ledger_id)
        require_that(genesis.find_link(child_ledger_id) is None, "an ancestor has this ledger's ID")
        require_range("the term of parent.transaction_id", term, genesis.get_record_id()[0])
        require_range("the version of parent.transaction_id", version, genesis.get_record_id()[1])
    require_that(genesis is not None or list(fields) == list(_PARENT_FIELDS), "parent has fields that require the field genesis")
    require_equal("the presence of first_chunk_header", "first_chunk_header" in fields, "first_version" in fields)
    require_range("shared_version", fields.get("shared_version", 0), 0, version - 1)
    if "chain" in fields:
        fields["chain"] = [check_fields(element, {"record": str, "checkpoint": str}) for element in fields["chain"]]
    return Parent(
        ledger_id,
        term,
        version,
        _decode_hexadecimal(fields, "tree_root", 64),
        decode_integer(_decode_hexadecimal(fields, "state_digest", 64)),
        require_range("key_count", fields["key_count"], 0),
        require_range("first_term", fields["first_term"], term + 1, 2**52),
        genesis,
        fields.get("chain", []),
        require_range("first_version", fields["first_version"], 2, version) if "first_version" in fields else 1,
        decode_base64("first_chunk_header", fields.get("first_chunk_header", "")),
    )


def parse_genesis(data: bytes) -> Genesis:
    fields = check_fields(parse_json(data), _GENESIS_FIELDS, optional=["parent"])
    cluster_version = require_range("format_version", fields["format_version"], 1, MAXIMUM_CLUSTER_VERSION)
    name = fields["name"]
    require_range("the length of name", len(name), 1, 64)
    has_valid_name = all(category(character)[0] in "LN" or character in "._-" for character in name)
    require_that(has_valid_name, f"name {name!r} has a character other than a letter, a digit, '.', '_' or '-'")
    ledger_id = _decode_hexadecimal(fields, "ledger_id", 32)
    origin = f"ledgerkv/{name}/{ledger_id.hex()}"

    require_range("the member count", len(fields["members"]), 1, MAXIMUM_MEMBER_COUNT)
    fields["members"] = [check_fields(member, {"id": int, "public_key": str}) for member in fields["members"]]
    members: dict[int, Member] = {}
    for member in fields["members"]:
        member_id = require_range("a member's ID", member["id"], max(members, default=0) + 1)
        members[member_id] = Member(member["public_key"].encode(errors="replace"), is_learner=False)
    parse_public_keys(origin, members)

    parent = None
    if "parent" in fields:
        fields["parent"] = check_fields(fields["parent"], _PARENT_FIELDS | _CONTINUATION_FIELDS, optional=_CONTINUATION_FIELDS)
        parent = _parse_parent(fields["parent"], ledger_id, cluster_version)
    return Genesis(
        json.dumps(fields, separators=(",", ":"), ensure_ascii=False).encode(),
        origin,
        cluster_version,
        ledger_id,
        require_range("created_at", fields["created_at"], 0, MAXIMUM_TIME),
        require_range("chunk_size_bytes", fields["chunk_size_bytes"], 1024, 2**30),
        require_range("snapshot_interval", fields["snapshot_interval"], 2),
        Membership(previous_version=0, highest_id=max(members), members=members),
        parent,
    )
