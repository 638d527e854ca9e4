"""A durable queue of transactions."""

from __future__ import annotations

import itertools
import logging
import os
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from ._background import CLOSE_POLL_SECONDS
from ._balancer import compute_backoff
from ._call import MIN_BACKOFF_SECONDS
from ._client import Client
from ._codec import JsonObject, check_string, check_type, decode_transaction, encode_json, encode_transaction
from ._errors import LedgerError, attribute_to_write, is_retryable
from ._model import CommitResult, Transaction, TransactionId
from ._outbox_identity import generate_request_number, get_request_id
from ._outbox_log import FORMAT_VERSION, OutboxLog
from ._request_ids import generate_session
from ._signal_safety import CleanupLock, Flag
from ._writes import EncodedWrite, commit_in_order, require_ledger_id

MAX_REFERENCE_BYTES = 1 << 10
# The limit of a node, less room for the request ID.
MAX_CONTENT_BYTES = (8 << 20) - (1 << 10)
MAX_BACKOFF_SECONDS = 5.0
COPIED_ENTRY_REMEDY = "check the history of its keys, abandon it, and append it again if it is still needed"

_logger = logging.getLogger("ledgerkv")


@dataclass(frozen=True)
class OutboxEntry:
    transaction: Transaction
    reference: str = ""
    """The caller's name for the entry, such as its position in the input. It is not sent."""


@dataclass(frozen=True)
class OutboxResult:
    """The outcome of an entry: either transaction_id or failure is set."""

    sequence: int
    """Numbers the entries from 1. A copied or restored directory continues from its own last entry."""
    request_number: int
    """The entry's request number in the ledger. It identifies the entry in every copy of the directory."""
    reference: str
    transaction: Transaction
    transaction_id: TransactionId | None
    failure: LedgerError | None
    """A RefusedError, or an UnknownOutcomeError with the code ledger_restored or abandoned."""
    sums: Mapping[str, int]
    """The new value of the key of each Add."""


@dataclass(frozen=True)
class OutboxStatus:
    """After a crash, last_sequence and last_reference show whether an append took effect."""

    last_sequence: int
    last_reference: str
    pending_count: int
    last_failure: LedgerError | None
    """Why the latest attempt to send failed."""


def _encode_entry(entry: OutboxEntry) -> JsonObject:
    content = encode_transaction(check_type("entry", entry, OutboxEntry).transaction)
    if len(check_type("reference", entry.reference, str).encode()) > MAX_REFERENCE_BYTES:
        raise ValueError(f"reference is {entry.reference!r:.64}, expected at most {MAX_REFERENCE_BYTES} bytes")
    if (size_bytes := len(encode_json(content))) > MAX_CONTENT_BYTES:
        raise ValueError(f"the transaction has {size_bytes} bytes of JSON, the limit is {MAX_CONTENT_BYTES}")
    return {"type": "entry", "sequence": 0, "reference": entry.reference, "transaction": content}


def _create_result(entry: JsonObject, outcome: CommitResult | LedgerError) -> OutboxResult:
    transaction_id, failure, sums = (outcome.transaction_id, None, outcome.sums) if isinstance(outcome, CommitResult) else (None, outcome, {})
    transaction = decode_transaction(entry.get("transaction", {"writes": []}))
    return OutboxResult(entry["sequence"], entry["identity"]["request_number"], entry.get("reference", ""), transaction, transaction_id, failure, sums)


def _create_abandoned_result(entry: JsonObject) -> OutboxResult:
    message = "the entry was removed without an outcome" if "transaction" in entry else "the entry was lost with a damaged record of outbox.log"
    return _create_result(entry, attribute_to_write(LedgerError("abandoned", message), None))


class Outbox:
    """Executes each transaction exactly once and in order, and reports its outcome, across crashes and any time offline.

    Threads can share it. One process can have directory open at a time. docs/reference/outbox.md states what holds for a copied or restored directory.

    An entry is removed when handle_result returns. After an exception or a crash, handle_result receives the
    result again, and can recognize that by its request_number. It may append entries, get the status and close the outbox.
    """

    def __init__(self, client: Client, directory: str | os.PathLike[str]) -> None:
        """Opens or creates the outbox, without using the network."""
        if not (name := check_string("directory", os.fspath(directory))):
            raise ValueError("directory is empty")
        # Before Python 3.12, Path takes str() of a subclass of str. Release 0.2.0-dev may have left entries there.
        if Path(directory) != Path(name) and Path(directory, "outbox.log").exists():
            raise ValueError(f"directory is {name!r}, but an earlier release created this outbox in {Path(directory).absolute()}; pass that path")
        self._client = client
        self._transport = client._transport
        # It is new at each opening, because a disk image cannot tell that it is a copy.
        self._session = generate_session()
        self._closed = Flag()
        self._appended = Flag()
        self._log_lock = CleanupLock()
        self._log = OutboxLog(Path(name).absolute())
        # The thread whose handler has a result. It closes the files in place of close, after the acknowledgement.
        self._delivering_thread: int | None = None
        # Admits one sender, which owns the fields below.
        self._send_lock = threading.Lock()
        # It is None until the cluster has answered, and after a failure.
        self._ledger_id: str | None = None
        self._last_failure: LedgerError | None = None
        # The last entry whose result the program may have seen, in this process or an earlier one.
        self._disclosed_sequence: int = self._log.batch["last_sequence"] if self._log.batch else 0

    def __enter__(self) -> Outbox:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Interrupts the sender and releases the directory. The pending entries remain on disk. A signal handler may call it.

        If handle_result is running, close returns at once, and the sender releases the directory after it has recorded that result.
        """
        self._closed.set()
        self._appended.set()
        self._log_lock.run_cleanup(self._close_idle_files)

    def append_transaction(self, transaction: Transaction, reference: str = "") -> int:
        """Returns the sequence number of the entry once it is on disk."""
        return self.append_entries([OutboxEntry(transaction, reference)])

    def append_entries(self, entries: Iterable[OutboxEntry]) -> int:
        """Returns the last sequence number, after one sync. A crash during the call may keep any prefix. An invalid entry appends none."""
        self._transport.check_usable()
        records = [_encode_entry(entry) for entry in entries]
        with self._log_lock.hold_lock():
            number = self._log.last_identity.get("request_number", 0)
            for sequence, record in enumerate(records, self._log.last_sequence + 1):
                number = generate_request_number(number, sequence - 1 > self._log.acknowledged_sequence)
                record["sequence"], record["identity"] = sequence, {"client_id": self._client._name, "session": self._session, "request_number": number}
            if self._log.format_version < FORMAT_VERSION:  # A client that would ignore the session rejects this record.
                records.insert(0, {"type": "format", "sequence": 0, "format_version": FORMAT_VERSION})
            self._log.append_records(records, is_durable=True)
            self._appended.set()
            return self._log.last_sequence

    def get_status(self) -> OutboxStatus:
        with self._log_lock.hold_lock():
            return OutboxStatus(self._log.last_sequence, self._log.last_reference, self._log.last_sequence - self._log.acknowledged_sequence, self._last_failure)

    def flush_entries(self, handle_result: Callable[[OutboxResult], object]) -> None:
        """Sends entries until the outbox is empty. The client's timeout bounds each batch. After an exception, the unhandled entries remain."""
        if failure := self._send_entries(handle_result):
            raise failure

    def run_sender(self, handle_result: Callable[[OutboxResult], object]) -> None:
        """Sends entries as they are appended, and retries while the cluster is unreachable or needs an upgrade, until the outbox or its client is closed.

        Raises an error that no retry corrects, such as permission_denied or an exception of handle_result.
        """
        failure_count = 0
        while not self._is_closed():
            self._appended.clear()
            try:
                failure = self._send_entries(handle_result)
            except LedgerError as error:
                if error.code == "closed" and self._is_closed():
                    return
                raise
            if failure is None or self._is_closed():
                failure_count = 0
                while not self._is_closed() and not self._appended.wait(10 * CLOSE_POLL_SECONDS):
                    pass
            elif is_retryable(failure) or failure.code in ("invalid_response", "upgrade_required"):  # A gateway can cause the first while its link is down.
                _logger.warning("the outbox will retry: %s", failure)
                self._closed.wait(compute_backoff(MIN_BACKOFF_SECONDS, MAX_BACKOFF_SECONDS, failure_count))
                failure_count += 1
            else:
                raise failure

    def abandon_entry(self, sequence: int, handle_result: Callable[[OutboxResult], object]) -> None:
        """Removes the oldest entry, which must have that sequence, if it can never be sent. Its outcome is unknown: an earlier attempt may have committed.

        The decision is on disk before handle_result runs: after a crash or an exception, the sender repeats that result.
        """
        self._check_not_delivering()
        with self._send_lock:
            entries = self._read_pending_entries()
            if not entries or entries[0]["sequence"] != sequence:
                raise ValueError(f"sequence={sequence} is not the oldest pending entry")
            with self._log_lock.hold_lock():
                self._log.append_records([{"type": "abandonment", "sequence": sequence}], is_durable=True)
            self._deliver_result(_create_abandoned_result(entries[0]), handle_result)

    def _close_idle_files(self) -> None:
        if self._delivering_thread is None:
            self._log.close_files()

    def _check_not_delivering(self) -> None:
        if self._delivering_thread == threading.get_ident():
            raise RuntimeError("handle_result must not send or abandon entries; the running sender sends those that it appends")

    def _is_closed(self) -> bool:
        return self._closed.is_set() or self._transport.closed.is_set()

    def _read_pending_entries(self) -> list[JsonObject]:
        self._transport.check_usable()
        with self._log_lock.hold_lock():
            return self._log.read_pending_entries()

    def _send_entries(self, handle_result: Callable[[OutboxResult], object]) -> LedgerError | None:
        """Returns why the oldest entry has no outcome, which keeps that failure apart from an exception of handle_result."""
        self._check_not_delivering()
        with self._send_lock:
            while entries := self._read_pending_entries():
                results: list[OutboxResult] = []
                ledger_id = self._transport.ledger_id
                try:
                    for result in self._send_batch(entries):
                        results.append(result)
                    self._last_failure = None
                except LedgerError as failure:
                    self._ledger_id, self._last_failure = None, failure
                for result in results:
                    self._deliver_result(result, handle_result)
                if self._last_failure and ledger_id in (None, self._transport.ledger_id):
                    return self._last_failure
        return None

    def _deliver_result(self, result: OutboxResult, handle_result: Callable[[OutboxResult], object]) -> None:
        """Needs no sync: the next batch record precedes any request that replaces this outcome in the cluster."""
        try:
            with self._log_lock.hold_lock():
                if self._closed.is_set():
                    raise LedgerError("closed", "the outbox is closed")
                if (batch := self._log.batch) and batch.get("undisclosed"):
                    self._log.append_records([{**batch, "undisclosed": False}], is_durable=True)
                self._delivering_thread = threading.get_ident()
            self._disclosed_sequence = max(self._disclosed_sequence, result.sequence)
            handle_result(result)
            with self._log_lock.hold_lock():
                self._log.append_records([{"type": "acknowledgement", "sequence": result.sequence}], is_durable=False)
        finally:
            self._delivering_thread = None
            if self._closed.is_set():
                self._log_lock.run_cleanup(self._close_idle_files)

    def _send_batch(self, entries: Sequence[JsonObject]) -> Iterator[OutboxResult]:
        if entries[0]["sequence"] == self._log.abandoned_sequence or "transaction" not in entries[0]:
            yield _create_abandoned_result(entries[0])
            return
        deadline = time.monotonic() + self._client._timeout
        batch = self._prepare_batch(entries, deadline)
        # The cluster orders only the requests of one session, so any other entry waits for the preceding result.
        session = entries[0]["identity"].get("session")
        successors = itertools.takewhile(lambda entry: session and entry["identity"].get("session") == session and entry["sequence"] <= batch["last_sequence"], entries[1:])
        entries = [entries[0], *successors]
        writes = [EncodedWrite(get_request_id(entry["identity"]), entry["transaction"], batch["ledger_tag"].removeprefix("@"), self._ledger_id) for entry in entries]
        outcomes = commit_in_order(self._transport, writes, deadline, self._closed)
        for write, entry in zip(writes, entries):
            try:
                outcome = next(outcomes)
                if isinstance(outcome, LedgerError):
                    self._transport.accept_failure(outcome)
                # The content of an entry never changes, so the transaction of its request ID is its own.
                if isinstance(outcome, LedgerError) and outcome._committed_id:
                    outcome = CommitResult(outcome._committed_id, write.request_id, {})
                if isinstance(outcome, CommitResult):
                    self._client.advance_session_token(outcome.transaction_id)
                elif outcome.outcome == "refused" or outcome.code == "ledger_restored":
                    outcome = attribute_to_write(outcome, write.request_id)
                else:
                    raise outcome
            except LedgerError as failure:
                code, message = failure.code, failure.message
                if code in ("request_expired", "request_conflict"):
                    code, message = "outbox_copied", f"the cluster answered {code}, so another copy of the directory has been used and may have sent the entry; {COPIED_ENTRY_REMEDY}"
                # An earlier call or process may have submitted the entry.
                raise attribute_to_write(LedgerError(code, f"outbox entry {entry['sequence']}: {message}"), write.request_id) from None
            yield _create_result(entry, outcome)

    def _is_undisclosed(self, batch: JsonObject) -> bool:
        """Reports whether batch was meant for a predecessor of the client's ledger, and no process has seen a result of it.

        A client of release 0.3.0 does not clear the field, but writes acknowledgements.
        """
        discovery = self._transport.discovery
        return bool(batch.get("undisclosed") and self._log.acknowledged_sequence < batch["sequence"] and discovery and discovery.has_left_ledger(batch["ledger_tag"]))

    def _prepare_batch(self, entries: Sequence[JsonObject], deadline: float) -> JsonObject:
        """Returns the durable batch record that contains entries[0]. That record names the first ledger to which its entries are sent.

        It is written only after a response, so that an entry which waits offline still executes after a restore.
        After a succession, entries whose results nobody has seen get a new record. The successor then executes those of which it has no outcome.
        """
        if self._ledger_id is None or self._ledger_id != self._transport.ledger_id:
            self._ledger_id = require_ledger_id(self._transport, deadline, self._closed)
        with self._log_lock.hold_lock():
            batch, last, sequence, tag = self._log.batch, entries[-1], entries[0]["sequence"], "@" + self._ledger_id[:8]
            if batch is None or sequence > batch["last_sequence"] or sequence > self._disclosed_sequence and batch["ledger_tag"] != tag or self._is_undisclosed(batch):
                batch = {"type": "batch", "sequence": sequence, "last_sequence": last["sequence"], "reference": last.get("reference", ""), "ledger_tag": tag, "undisclosed": True}
                self._log.append_records([batch], is_durable=True)
        return batch
