"""Checks each record against the records before it."""

from collections import deque

from codec import HASH_SIZE, CheckError, decode_integer, decode_text, require_equal, require_range, require_that
from cuts import CutChecker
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
from rules import RuleChecker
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

    def __init__(self, genesis: Genesis, kept: list[Checkpoint], link: Parent | None, rules: RuleChecker, cuts: CutChecker) -> None:
        """link is the parent field of a ledger that was restored from this one."""
        self.genesis = genesis
        self.first_version = genesis.parent.first_version if genesis.parent else 1
        # Without a stored header, every field of the first one is zero or empty.
        header, size = genesis.parent.first_chunk_header if genesis.parent else b"", self.first_version - 1
        require_equal("the size of first_chunk_header", len(header), 60 + HASH_SIZE * size.bit_count() if size else 0)
        hashes = [header[offset : offset + HASH_SIZE] for offset in range(56, len(header) - 4, HASH_SIZE)]
        self.tree = CompactRange(size, hashes)
        self.signed_tree = CompactRange(size, hashes)
        self.block_tree = CompactRange(size % BLOCK_SIZE, hashes[(size // BLOCK_SIZE).bit_count() :])
        self.term = decode_integer(header[40:48])
        self.time = decode_integer(header[48:56])
        self.cluster_version = genesis.get_genesis_at(self.first_version).cluster_version
        self.transaction_count = 0
        self._kept = kept
        self._link = link
        self._rules = rules
        self._cuts = cuts
        self._state_digest = 0
        self._knows_state_digest = size == 0
        self._trust_chain = TrustChain(genesis)
        self.unsigned_leaves: deque[tuple[bytes, Kind]] = deque()
        self._membership_versions: set[int] = set()
        copied_parent = genesis.get_genesis_at(1).parent
        self._restored_records = RestoredRecords(copied_parent) if copied_parent and size == 0 else None
        # The number of transactions after the version of link.
        self.discarded_count = 0

    def append_record(self, body: bytes) -> None:
        record, leaf_hash = decode_record(body), hash_leaf(body)
        self._check_position(record)
        if self._restored_records and record.version > 1:
            self._restored_records.check_record(record)
        if isinstance(record.content, Transaction):
            self._apply_transaction(record.version, record.time, record.content)
        elif isinstance(record.content, Membership):
            self._trust_chain.add_membership(record.version, leaf_hash, record.content)
            self._membership_versions.add(record.version)
        elif isinstance(record.content, Upgrade):
            self.cluster_version = require_range("the cluster version", record.content.cluster_version, self.cluster_version + 1)
        elif record.kind == Kind.CHECKPOINT:
            self._apply_checkpoint(self._trust_chain.verify_note(decode_text("the checkpoint", record.content)))
        elif record.kind == Kind.SNAPSHOT:
            self._check_state_digest("the state digest", decode_integer(record.content))
        else:
            self._apply_genesis(record)

        self.term, self.time = record.term, record.time
        self.tree.append_leaf(leaf_hash)
        self.unsigned_leaves.append((leaf_hash, record.kind))
        if self.block_tree.size == BLOCK_SIZE:
            self.block_tree = CompactRange()
        self.block_tree.append_leaf(leaf_hash)
        self._check_external_roots()

    def check_end(self) -> None:
        require_that(self.tree.size >= self.genesis.get_record_id()[1], "the ledger has no genesis record")
        for kept in self._kept:
            require_range("the tree size of the kept checkpoint", kept.tree_size, self.first_version)
            require_range("the last version, given the kept checkpoint,", self.tree.size, kept.tree_size)
        if self._link:
            require_range("the version of parent.transaction_id", self._link.version, self.first_version)
            require_range("the last version, given the restored ledger,", self.tree.size, self._link.version)
        if self._restored_records:
            self._restored_records.require_complete()

    def _check_position(self, record: Record) -> None:
        require_equal("the version", record.version, self.tree.size + 1)
        require_range("the term", record.term, self.term)
        require_range("the time", record.time, self.time, MAXIMUM_TIME)
        genesis = self.genesis.get_genesis_at(record.version)
        genesis_version = genesis.get_record_id()[1]
        is_genesis, follows_restore = record.version == genesis_version, record.version - 1 == genesis_version > 1
        is_snapshot_point = follows_restore or (not is_genesis and record.version % genesis.snapshot_interval == 0)
        if (record.kind == Kind.GENESIS) != is_genesis or (record.kind == Kind.SNAPSHOT) != is_snapshot_point:
            raise CheckError(f"a {record.kind.name.lower()} record cannot have this version")

    def _apply_genesis(self, record: Record) -> None:
        genesis = self.genesis.get_genesis_at(record.version)
        require_that(record.content == genesis.payload, "the genesis record differs from trust.json")
        expected = (genesis.get_record_id()[0], genesis.created_at)
        require_equal("the genesis record's term and time", (record.term, record.time), expected)
        self.cluster_version = genesis.cluster_version
        if genesis.parent and genesis.parent.genesis:
            self._check_link(genesis.parent)

    def _check_link(self, link: Parent) -> None:
        require_equal("the term of parent.transaction_id", link.term, self.term)
        require_equal("parent.tree_root", link.tree_root, self.tree.compute_root())
        self._check_state_digest("parent.state_digest", link.state_digest)

    def _check_state_digest(self, name: str, recorded: int) -> None:
        """Without the first records of the ledger, the first recorded digest starts the replay."""
        if not self._knows_state_digest:
            self._state_digest, self._knows_state_digest = recorded, True
        require_equal(name, hex(recorded), hex(self._state_digest))

    def _apply_transaction(self, version: int, time: int, transaction: Transaction) -> None:
        self.discarded_count += self._link is not None and version > self._link.version
        self.transaction_count += 1
        self._rules.apply_transaction(version, transaction)
        if change := self._cuts.apply_transaction(version, time, transaction, self.first_version):
            self._rules.apply_cuts(change.through)
            self._state_digest -= change.removed_digest
        for write in transaction.writes:
            added_hash = 0 if write.value is None else compute_entry_hash(version, write.key, write.value)
            self._state_digest = (self._state_digest - (write.replaced_hash or 0) + added_hash) % DIGEST_MODULUS

    def _apply_checkpoint(self, checkpoint: Checkpoint) -> None:
        if checkpoint.tree_size < self.first_version and self.signed_tree.size < self.first_version:
            return  # The first chunk header covers that root.
        tree_size = require_range("the tree size", checkpoint.tree_size, self.signed_tree.size, self.tree.size)
        is_handover = checkpoint.membership_hash is not None
        require_equal("the presence of the membership line", is_handover, tree_size in self._membership_versions)
        while self.signed_tree.size < tree_size:
            self.signed_tree.append_leaf(self.unsigned_leaves.popleft()[0])
        require_equal("the checkpoint's root", checkpoint.root, self.signed_tree.compute_root())

    def _check_external_roots(self) -> None:
        for kept in self._kept:
            if kept.tree_size == self.tree.size:
                require_equal("the kept checkpoint's root", kept.root, self.tree.compute_root())
        if self._link and self._link.version == self.tree.size:
            writer = self.genesis.get_genesis_at(self.tree.size)
            require_that(self._link.genesis in (None, writer), "parent.genesis differs from trust.json")
            self._check_link(self._link)
