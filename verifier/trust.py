"""Signed checkpoints, membership changes and the chain of trust."""

import re
from collections.abc import Sequence
from dataclasses import dataclass, field, replace

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from codec import (
    CheckError,
    check_fields,
    decode_base64,
    decode_hash,
    decode_text,
    parse_json,
    require_equal,
    require_range,
    require_that,
)
from genesis import Genesis, PublicKey, parse_public_keys
from merkle import hash_leaf
from records import Member, Membership, decode_record

_NOTE_PATTERN = re.compile(
    r"(?P<text>(?P<origin>.+)\n(?P<size>[1-9][0-9]{0,19})\n(?P<root>.+)\n(?:membership (?P<membership>.+)\n)?)"
    r"\n(?P<signatures>(?:— \S+ \S+\n)+)"
)


@dataclass(frozen=True)
class Checkpoint:
    tree_size: int
    root: bytes
    membership_hash: bytes | None
    preceding_changes: list[bytes | None]  # The result of TrustChain.list_changes.
    # The tree sizes and roots of the other signatures that came with the checkpoint.
    signed_roots: list[tuple[int, bytes]] = field(default_factory=list, compare=False)
    # The roots of the trees that this one is proven to extend, by their size.
    prefix_roots: dict[int, bytes] = field(default_factory=dict, compare=False)


@dataclass(frozen=True)
class _MembershipEntry:
    version: int
    leaf_hash: bytes | None  # None for the members of trust.json.
    membership: Membership
    voter_keys: list[PublicKey]


def _check_single_change(previous: Membership, current: Membership) -> None:
    old, new = previous.members, current.members
    changed_ids = [member_id for member_id in old | new if old.get(member_id) != new.get(member_id)]
    require_equal("the number of changed members", len(changed_ids), 1)
    member_id = changed_ids[0]
    if member_id not in old:
        require_that(new[member_id].is_learner, f"member {member_id} is added as a voter")
        require_range("the added member's ID", member_id, previous.highest_id + 1)
    elif member_id in new:
        is_promotion = new[member_id] == Member(old[member_id].public_key, is_learner=False)
        require_that(is_promotion, f"member {member_id} changes its key or becomes a learner")
    require_equal("the highest ID", current.highest_id, max(previous.highest_id, member_id))


def _check_signatures(text: str, signature_lines: list[str], voter_keys: list[PublicKey]) -> None:
    # One iterator for all lines enforces ascending IDs, and so distinct signers.
    remaining_keys = iter(voter_keys)
    for line in signature_lines:
        _, name, encoded = line.split(" ")
        key = next((key for key in remaining_keys if key.name == name), None)
        if key is None:
            raise CheckError(f"the signature of {name!r} is not a voter's, or is out of order")
        signature = decode_base64("a signature", encoded)
        require_equal(f"the key hash in the signature of {name}", signature[:4], key.key_hash)
        try:
            Ed25519PublicKey.from_public_bytes(key.ed25519_key).verify(signature[4:], text.encode())
        except InvalidSignature as error:
            raise CheckError(f"the signature of {name} is invalid") from error
    require_range("the signature count", len(signature_lines), len(voter_keys) // 2 + 1, len(voter_keys))


class TrustChain:
    """The memberships of a ledger. Only the newest can lack a handover."""

    def __init__(self, genesis: Genesis) -> None:
        self._origin = genesis.origin
        self._entries: list[_MembershipEntry] = []
        self._pending_version: int | None = None
        self._append_entry(1, None, genesis.membership)
        self._genesis_version = genesis.get_record_id()[1]
        self._link = genesis.parent
        self._parent_chain: TrustChain | None = None
        self._inherited_changes: list[bytes | None] = []
        if genesis.parent and genesis.parent.genesis:
            self._parent_chain = TrustChain(genesis.parent.genesis)
            self._parent_chain.add_handovers(genesis.parent.chain)
            self._inherited_changes = [*self._parent_chain.list_changes(genesis.parent.version), hash_leaf(genesis.payload)]

    def list_changes(self, tree_size: int) -> list[bytes | None]:
        """Identifies each restore and each membership record that leads to the signers of tree_size."""
        return self._inherited_changes + [entry.leaf_hash for entry in self._entries[1:] if entry.version < tree_size]

    def add_handovers(self, chain: Sequence[object]) -> list[Checkpoint]:
        handovers = []
        for element in chain:
            fields = check_fields(element, {"record": str, "checkpoint": str})
            body = decode_base64("a record of the chain", fields["record"])
            record = decode_record(body)
            if not isinstance(record.content, Membership):
                raise CheckError(f"record {record.version} of the chain is not a membership record")
            self.add_membership(record.version, hash_leaf(body), record.content)
            handovers.append(self.verify_note(fields["checkpoint"]))
            require_equal("a handover's tree size", handovers[-1].tree_size, record.version)
        return handovers

    def _append_entry(self, version: int, leaf_hash: bytes | None, membership: Membership) -> None:
        keys = parse_public_keys(self._origin, membership.members)
        voter_keys = [key for member_id, key in keys.items() if not membership.members[member_id].is_learner]
        require_that(len(voter_keys) > 0, "the membership has no voter")
        self._entries.append(_MembershipEntry(version, leaf_hash, membership, voter_keys))

    def _require_handover(self) -> None:
        require_that(self._pending_version is None, f"membership record {self._pending_version} has no handover")

    def add_membership(self, version: int, leaf_hash: bytes, membership: Membership) -> None:
        if version < self._genesis_version:
            return  # parent.chain has the ancestor's changes.
        self._require_handover()
        previous = self._entries[-1]
        require_range("the membership record's version", version, previous.version + 1)
        require_equal("the previous membership version", membership.previous_version, previous.version)
        _check_single_change(previous.membership, membership)
        self._append_entry(version, leaf_hash, membership)
        self._pending_version = version

    def verify_note(self, note: str) -> Checkpoint:
        """Verifies note against its signers. A handover makes the newest membership effective."""
        match = _NOTE_PATTERN.fullmatch(note)
        if not match:
            raise CheckError("the checkpoint is not a signed note with the specified lines")
        tree_size = require_range("the tree size", int(match["size"]), 1)
        if self._parent_chain and tree_size < self._genesis_version:
            checkpoint = self._parent_chain.verify_note(note)
            if self._link and tree_size == self._link.version:
                require_equal("the parent's signed root", checkpoint.root, self._link.tree_root)
            return checkpoint
        require_equal("the checkpoint's origin", match["origin"], self._origin)
        if tree_size > self._entries[-1].version:
            self._require_handover()
        signers = next((entry for entry in reversed(self._entries) if entry.version < tree_size), self._entries[0])
        _check_signatures(match["text"], match["signatures"].split("\n")[:-1], signers.voter_keys)

        membership_hash = decode_hash("the membership hash", match["membership"]) if match["membership"] else None
        for entry in self._entries:
            if entry.version == tree_size:
                require_equal("the checkpoint's membership hash", membership_hash, entry.leaf_hash)
        if tree_size == self._pending_version:
            self._pending_version = None
        return Checkpoint(tree_size, decode_hash("the root", match["root"]), membership_hash, self.list_changes(tree_size))


def verify_checkpoint(genesis: Genesis, note: str, chain: object) -> Checkpoint:
    """Verifies note without the chunks. chain is the parsed JSON array of handovers."""
    if not isinstance(chain, list):
        raise CheckError("the chain is not a JSON array")
    trust_chain = TrustChain(genesis)
    signed_roots = [(handover.tree_size, handover.root) for handover in trust_chain.add_handovers(chain)]
    return replace(trust_chain.verify_note(note), signed_roots=signed_roots)


def parse_stated_root(note: bytes) -> tuple[int, bytes]:
    """Returns the tree size and the root of a note, and verifies no signature."""
    match = _NOTE_PATTERN.fullmatch(decode_text("the checkpoint", note))
    if not match:
        raise CheckError("the checkpoint record does not hold a signed note")
    return int(match["size"]), decode_hash("the root", match["root"])


def check_no_fork(*checkpoints: Checkpoint) -> None:
    """Refuses two signed roots at one tree size."""
    roots: dict[int, bytes] = {}
    for checkpoint in checkpoints:
        for size, root in [(checkpoint.tree_size, checkpoint.root), *checkpoint.signed_roots, *checkpoint.prefix_roots.items()]:
            require_that(roots.setdefault(size, root) == root, f"the ledger has forked: tree size {size} has two signed roots")


def check_signers(checkpoint: Checkpoint, kept: Checkpoint) -> None:
    """Refuses signers that precede a membership change that kept proves, and a fork."""
    expected = kept.preceding_changes + ([kept.membership_hash] if kept.membership_hash and checkpoint != kept else [])
    require_that(checkpoint.preceding_changes[: len(expected)] == expected, "the checkpoint is signed by former voters")
    check_no_fork(checkpoint, kept)


def verify_kept_checkpoint(genesis: Genesis, data: bytes) -> Checkpoint:
    data = b"".join(line.rstrip() + b"\n" for line in data.strip().split(b"\n"))
    note, separator, chain = data.partition(b"\n\n[")
    if not separator:
        return verify_checkpoint(genesis, decode_text("the checkpoint", note), [])
    return verify_checkpoint(genesis, decode_text("the checkpoint", note + b"\n"), parse_json(b"[" + chain))
