"""Checks each record against the records before it."""

from collections import deque

from codec import CheckError, decode_integer, decode_text, require_equal, require_range, require_that
from genesis import Genesis, Parent
from merkle import CompactRange, hash_leaf
from records import (
    DIGEST_MODULUS,
    MAXIMUM_TIME,
    Kind,
    Membership,
    Record,
    Transaction,
    Upgrade,
    compute_entry_hash,
    decode_record,
    parse_transaction_id,
)
from trust import Checkpoint, TrustChain

BLOCK_SIZE = 64


class RestoredRecords:
    """The rules of the section "Restored ledgers"."""

    def __init__(self, parent: Parent) -> None:
        self._parent = parent
        self._key_count = 0
        self._digest = 0

    def check_record(self, record: Record) -> None:
        parent, transaction = self._parent, record.content
        require_range("the term", record.term, parent.first_term)
        if record.term > parent.first_term:
            self.require_complete()
            return
        if record.kind == Kind.SNAPSHOT:
            return
        if not isinstance(transaction, Transaction):
            raise CheckError("a record of first_term is neither a snapshot nor a transaction")
        require_equal("a restored record's principal", transaction.principal, b"(parent)")
        require_equal("a restored record's request number", transaction.request_number, 0)
        require_equal("a restored record's write count", len(transaction.writes), 1)
        write = transaction.writes[0]
        if write.value is None or write.previous_version != 0:
            raise CheckError("a restored record's write is not a put with previous version 0")
        term, version = parse_transaction_id(decode_text("the client ID", transaction.client_id))
        require_range("the term in the client ID", term, 1, parent.term)
        require_range("the version in the client ID", version, 1, parent.version)
        self._key_count = require_range("the restored record count", self._key_count + 1, 1, parent.key_count)
        self._digest = (self._digest + compute_entry_hash(version, write.key, write.value)) % DIGEST_MODULUS

    def require_complete(self) -> None:
        require_equal("the restored record count", self._key_count, self._parent.key_count)
        require_equal("the sum of the parent hashes", hex(self._digest), hex(self._parent.state_digest))


class Replay:
    """What follows from versions 1 through tree.size. Memory grows only with the unsigned tail."""

    def __init__(self, genesis: Genesis, kept: Checkpoint | None, link: Parent | None) -> None:
        """link is the parent field of a ledger that was restored from this one."""
        self.genesis = genesis
        self.tree = CompactRange()
        self.signed_tree = CompactRange()
        self.block_tree = CompactRange()
        self.term = 0
        self.time = 0
        self.cluster_version = genesis.cluster_version
        self.transaction_count = 0
        self._kept = kept
        self._link = link
        self._state_digest = 0
        self._trust_chain = TrustChain(genesis)
        self.unsigned_leaves: deque[tuple[bytes, Kind]] = deque()
        self._membership_versions: set[int] = set()
        self._restored_records = RestoredRecords(genesis.parent) if genesis.parent else None

    def append_record(self, body: bytes) -> None:
        record, leaf_hash = decode_record(body), hash_leaf(body)
        self._check_position(record)
        if self._restored_records and record.version > 1:
            self._restored_records.check_record(record)
        if isinstance(record.content, Transaction):
            self._apply_transaction(record.version, record.content)
        elif isinstance(record.content, Membership):
            self._trust_chain.add_membership(record.version, leaf_hash, record.content)
            self._membership_versions.add(record.version)
        elif isinstance(record.content, Upgrade):
            self.cluster_version = require_range("the cluster version", record.content.cluster_version, self.cluster_version + 1)
        elif record.kind == Kind.CHECKPOINT:
            self._apply_checkpoint(self._trust_chain.verify_note(decode_text("the checkpoint", record.content)))
        elif record.kind == Kind.SNAPSHOT:
            require_equal("the state digest", hex(decode_integer(record.content)), hex(self._state_digest))
        else:
            require_that(record.content == self.genesis.payload, "the genesis record differs from trust.json")
            require_equal("the genesis record's term and time", (record.term, record.time), (1, self.genesis.created_at))

        self.term, self.time = record.term, record.time
        self.tree.append_leaf(leaf_hash)
        self.unsigned_leaves.append((leaf_hash, record.kind))
        if self.block_tree.size == BLOCK_SIZE:
            self.block_tree = CompactRange()
        self.block_tree.append_leaf(leaf_hash)
        self._check_external_roots()

    def check_end(self) -> None:
        require_that(self.tree.size > 0, "the ledger has no record")
        if self._kept:
            require_range("the last version, given the kept checkpoint,", self.tree.size, self._kept.tree_size)
        if self._link:
            require_range("the last version, given the restored ledger,", self.tree.size, self._link.version)
        if self._restored_records:
            self._restored_records.require_complete()

    def _check_position(self, record: Record) -> None:
        require_equal("the version", record.version, self.tree.size + 1)
        require_range("the term", record.term, self.term)
        require_range("the time", record.time, self.time, MAXIMUM_TIME)
        is_snapshot_point = record.version % self.genesis.snapshot_interval == 0
        if (record.kind == Kind.GENESIS) != (record.version == 1) or (record.kind == Kind.SNAPSHOT) != is_snapshot_point:
            raise CheckError(f"a {record.kind.name.lower()} record cannot have this version")

    def _apply_transaction(self, version: int, transaction: Transaction) -> None:
        self.transaction_count += 1
        for write in transaction.writes:
            added_hash = 0 if write.value is None else compute_entry_hash(version, write.key, write.value)
            self._state_digest = (self._state_digest - (write.replaced_hash or 0) + added_hash) % DIGEST_MODULUS

    def _apply_checkpoint(self, checkpoint: Checkpoint) -> None:
        tree_size = require_range("the tree size", checkpoint.tree_size, self.signed_tree.size, self.tree.size)
        is_handover = checkpoint.membership_hash is not None
        require_equal("the presence of the membership line", is_handover, tree_size in self._membership_versions)
        while self.signed_tree.size < tree_size:
            self.signed_tree.append_leaf(self.unsigned_leaves.popleft()[0])
        require_equal("the checkpoint's root", checkpoint.root, self.signed_tree.compute_root())

    def _check_external_roots(self) -> None:
        if self._kept and self._kept.tree_size == self.tree.size:
            require_equal("the kept checkpoint's root", self._kept.root, self.tree.compute_root())
        if self._link and self._link.version == self.tree.size:
            require_equal("parent.ledger_id", self._link.ledger_id, self.genesis.ledger_id)
            require_equal("the term of parent.transaction_id", self._link.term, self.term)
            require_equal("parent.tree_root", self._link.tree_root, self.tree.compute_root())
            require_equal("parent.state_digest", hex(self._link.state_digest), hex(self._state_digest))
