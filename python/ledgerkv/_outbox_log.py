"""The append-only file of an outbox. docs/reference/writing-a-client.md specifies its format, which the Go client shares."""

from __future__ import annotations

import contextlib
import json
import os
import weakref
import zlib
from collections.abc import Iterator, Sequence
from pathlib import Path

from ._codec import DECODING_ERRORS, JsonObject, encode_json
from ._errors import LedgerError
from ._files import create_directory, lock_file, replace_file, set_marker_lock, sync_file, unlock_file
from ._outbox_identity import MAX_BATCH_ENTRIES, generate_request_number
from ._outbox_reserve import SpaceReserve, is_disk_full

FORMAT_VERSION = 3
# This format has entries without a session.
MIN_FORMAT_VERSION = 2
MAX_RECORD_BYTES = 16 << 20
# Follows the checksum of a record, and occurs nowhere else.
RECORD_START = b' {"type":"'
MAX_BATCH_BYTES = 1 << 20
# This many bytes of acknowledged records make a log worth rewriting.
MIN_COMPACTED_BYTES = 1 << 20
# The first line of this file states how much of the log was synced. Nothing follows the log's
# last append, so without the marker its damage would equal a write that a power loss interrupted.
SYNC_MARKER_NAME = "outbox.synced"
MAX_SYNC_MARKER_BYTES = 1 << 10


class OutboxFileError(OSError):
    """An outbox that is in use, is damaged, or must be opened again."""


def encode_record(record: JsonObject, unsynced_bytes: int) -> bytes:
    """unsynced_bytes of the file precede the record, and may be lost although the record is not."""
    body = encode_json({**record, "unsynced_bytes": unsynced_bytes})
    return b"%08x %b\n" % (zlib.crc32(body), body)


def decode_record(line: bytes) -> JsonObject | None:
    """Returns None for a line that is incomplete or fails its checksum."""
    body = line[9:-1]
    if not line.endswith(b"\n") or not line.startswith(b"%08x " % zlib.crc32(body)):
        return None
    return dict(json.loads(body))


def _sets_reference(record: JsonObject) -> bool:
    """Is false for a lost entry whose reference is unknown, and for a record that only repeats one."""
    return bool(record["type"] == "header" or record["type"] == "entry" and ("transaction" in record or record.get("reference")))


class OutboxLog:
    """Its memory does not grow with the backlog. It is not thread-safe."""

    def __init__(self, directory: Path) -> None:
        self.last_sequence = self.acknowledged_sequence = self._header_sequence = 0
        self.format_version = FORMAT_VERSION
        self.last_reference = ""
        self.last_identity: JsonObject = {}
        # The newest abandoned entry, which is never sent again.
        self.abandoned_sequence = 0
        # The newest batch record.
        self.batch: JsonObject | None = None
        # Set while the newest batch record in the file has an "undisclosed" that is not valid.
        self._is_disclosure_unknown = False
        self._path = directory / "outbox.log"
        self._reserve = SpaceReserve(directory)
        self._size_bytes = self._synced_bytes = 0
        # No pending entry precedes this offset.
        self._pending_offset = 0
        # The newest reference before _pending_offset.
        self._acknowledged_reference = ""
        self._descriptor: int = -1
        self._marker_descriptor = -1
        self._is_consistent = True
        self._is_closed = False
        create_directory(directory)
        self._directory_descriptor = os.open(directory, os.O_RDONLY)
        _open_logs.add(self)
        try:
            try:
                lock_file(self._directory_descriptor)
            except BlockingIOError as error:
                raise OutboxFileError(f"cannot lock {directory}, which another outbox has open") from error
            self._reserve.retry_if_full(self._open_files)
        except BaseException:
            self.close_files()
            raise

    def _open_files(self) -> None:
        if self._marker_descriptor < 0:
            self._marker_descriptor = os.open(self._path.with_name(SYNC_MARKER_NAME), os.O_RDWR | os.O_CREAT, 0o600)
        try:
            set_marker_lock(self._marker_descriptor, is_locked=True)
        except OSError as error:
            raise OutboxFileError(f"cannot lock {self._path.parent}, which another outbox has open") from error
        try:
            self._recover_file()
        except FileNotFoundError:
            if not self._is_loss_accepted():
                raise OutboxFileError(f"{self._path} is missing, but {SYNC_MARKER_NAME} shows that it existed; to discard its entries, delete that file too") from None
            self._rewrite_file([])

    def close_files(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            with contextlib.ExitStack() as cleanup:
                cleanup.callback(os.close, self._directory_descriptor)
                # A child that another thread forks from now on keeps its copy of the descriptor.
                cleanup.callback(unlock_file, self._directory_descriptor)
                for descriptor in (self._marker_descriptor, self._descriptor):
                    if descriptor >= 0:
                        cleanup.callback(os.close, descriptor)
                        cleanup.callback(set_marker_lock, descriptor, is_locked=False)
                        cleanup.callback(sync_file, descriptor)

    def release_inherited_files(self) -> None:
        """Runs in a forked child, whose copy of the descriptor would hold the parent's lock."""
        if not self._is_closed:
            self._is_closed = True
            for descriptor in (self._directory_descriptor, self._marker_descriptor, self._descriptor):
                if descriptor >= 0:
                    os.close(descriptor)

    def append_records(self, records: Sequence[JsonObject], is_durable: bool) -> None:
        """On a full disk, tries again with the space of the reserve and of acknowledged records."""
        try:
            self._write_records(records, is_durable)
        except OSError as error:
            if not is_disk_full(error) or not self._is_consistent:
                raise
            self.read_pending_entries(min_compacted_bytes=0)
            self._write_records(records, is_durable)

    def _write_records(self, records: Sequence[JsonObject], is_durable: bool) -> None:
        """After a failed write or sync the log is unchanged. A full disk can cause either, and releases the reserve."""
        lines = bytearray()
        for record in records:
            # The newest reference must survive the damage of an entry that is no longer pending.
            if record["sequence"] == self.last_sequence:
                record = {**record, "reference": self.last_reference}
            lines += encode_record(record, self._size_bytes - self._synced_bytes + len(lines))
        if records and records[-1]["type"] == "entry":
            self._check_usable()
            with self._reserve.release_if_full():
                self._reserve.allocate_space(self.last_sequence - self.acknowledged_sequence + len(records), self._size_bytes, len(lines))
        write_error, previous_size_bytes = None, self._size_bytes
        with self._guard_change():
            try:
                with self._reserve.release_if_full():
                    self._write_bytes(bytes(lines), previous_size_bytes)
            except OSError as error:
                write_error = error
                os.ftruncate(self._descriptor, previous_size_bytes)
            else:
                self._size_bytes += len(lines)
                if records and records[0]["type"] == "batch":
                    self._is_disclosure_unknown = False
            try:
                if is_durable or write_error:
                    with self._reserve.release_if_full():
                        self._sync_log()
            except OSError:
                os.ftruncate(self._descriptor, previous_size_bytes)
                sync_file(self._descriptor)
                raise
            for record in () if write_error else records:
                self._apply_record(record)
        if write_error:
            raise write_error

    def _write_bytes(self, content: bytes, offset: int) -> None:
        written_bytes = 0
        while written_bytes < len(content):
            written_bytes += os.pwrite(self._descriptor, content[written_bytes:], offset + written_bytes)

    def read_pending_entries(self, min_compacted_bytes: int = MIN_COMPACTED_BYTES) -> list[JsonObject]:
        """Returns the oldest entries without an acknowledgement, as many as fit one batch. If those are all, and min_compacted_bytes precede them, it also compacts the file."""
        self._check_usable()
        entries: list[JsonObject] = []
        pending_count, content_bytes = self.last_sequence - self.acknowledged_sequence, 0
        if pending_count == 0:
            self._pending_offset, self._acknowledged_reference = self._size_bytes, self.last_reference
        with open(self._descriptor, "rb", closefd=False) as file:
            file.seek(self._pending_offset)
            while len(entries) < min(pending_count, MAX_BATCH_ENTRIES) and content_bytes < MAX_BATCH_BYTES:
                line = file.readline(MAX_RECORD_BYTES)
                record = decode_record(line)
                if record is None:
                    raise OutboxFileError(f"{self._path}: a record after offset {self._pending_offset} is damaged")
                if record["type"] == "entry" and record["sequence"] > self.acknowledged_sequence:
                    entries.append(record)
                    content_bytes += len(line)
                elif not entries:
                    self._pending_offset += len(line)
                    if _sets_reference(record):
                        self._acknowledged_reference = record.get("reference", "")
        # The sync marker relies on a higher sequence in each new header.
        if len(entries) == pending_count and self.acknowledged_sequence > self._header_sequence and self._pending_offset >= min_compacted_bytes:
            self._compact_file(entries)
            # A min_compacted_bytes of 0 means that a write needs the space. Without the reserve, the entries can still be sent.
            if pending_count > 0 and min_compacted_bytes > 0:
                with contextlib.suppress(OSError), self._reserve.release_if_full():
                    self._reserve.allocate_space(pending_count, self._size_bytes, 0)
        return entries

    def _compact_file(self, entries: Sequence[JsonObject]) -> None:
        """Ignores a failure that precedes the rename, such as a full disk, because the log is then unchanged."""
        previous = os.fstat(self._descriptor)
        self._reserve.release_space()
        with self._guard_change():
            try:
                self._rewrite_file(entries)
            except OSError:
                if not os.path.samestat(previous, self._path.stat()):
                    raise

    def _check_usable(self) -> None:
        if self._is_closed:
            raise LedgerError("closed", "the outbox is closed")
        if not self._is_consistent:
            raise OutboxFileError(f"a change of {self._path} failed or was interrupted, so the outbox must be opened again")

    @contextlib.contextmanager
    def _guard_change(self) -> Iterator[None]:
        """Any exception, such as a failed sync or KeyboardInterrupt, leaves the content of the file unknown."""
        self._check_usable()
        self._is_consistent = False
        yield
        self._is_consistent = True

    def _sync_log(self) -> None:
        sync_file(self._descriptor)
        self._synced_bytes = self._size_bytes
        # The marker is synced too, so that a power loss cannot hide later damage. The records are durable by now, so a failure here must not report them as lost.
        with contextlib.suppress(OSError):
            self._reserve.retry_if_full(self._write_sync_marker)

    def _write_sync_marker(self) -> None:
        marker = {"type": "sync", "sequence": self._header_sequence, "synced_bytes": self._synced_bytes, "tracks_disclosure": not self._is_disclosure_unknown}
        os.pwrite(self._marker_descriptor, encode_record(marker, 0), 0)
        sync_file(self._marker_descriptor)

    def _check_synced_records(self) -> int:
        """Returns the size through which the log is known to be synced. Takes the batch as disclosed unless the marker has "tracks_disclosure"."""
        marker = decode_record(os.pread(self._marker_descriptor, MAX_SYNC_MARKER_BYTES, 0).partition(b"\n")[0] + b"\n") or {}
        # A compaction raises the header's sequence, and changes every offset.
        if (marker.get("sequence", 0), marker.get("synced_bytes", 0)) > (self._header_sequence, self._size_bytes):
            raise OutboxFileError(
                f"{self._path}: the synced record at offset {self._size_bytes} is damaged or missing; to accept a loss of entries after sequence {self.last_sequence}, delete {SYNC_MARKER_NAME}"
            )
        # A client of release 0.3.0 clears no "undisclosed" before a result, but replaces the marker when it opens the log.
        self._is_disclosure_unknown = bool(self.batch and self.batch.get("undisclosed") and not marker.get("tracks_disclosure"))
        if self.batch and self._is_disclosure_unknown:
            self.batch["undisclosed"] = False
        return int(marker.get("synced_bytes", 0)) if marker.get("sequence") == self._header_sequence else 0

    def _recover_file(self) -> None:
        """Opens and replays the file, and truncates a tail that was never synced."""
        previous_descriptor, self._descriptor = self._descriptor, os.open(self._path, os.O_RDWR)
        if previous_descriptor >= 0:
            os.close(previous_descriptor)
        offset = self._size_bytes = self._pending_offset = 0
        needs_salvage = False
        with open(self._descriptor, "rb", closefd=False) as file:
            while line := file.readline(MAX_RECORD_BYTES):
                try:
                    record = decode_record(line)
                    if record is not None and offset == self._size_bytes:
                        self._apply_record(record)
                        self._size_bytes += len(line)
                    elif record is not None and (offset - record["unsynced_bytes"] > self._size_bytes or self._is_loss_accepted()):
                        needs_salvage = True
                        break
                except DECODING_ERRORS as error:
                    raise OutboxFileError(f"{self._path}: record at offset {offset}: {error!r}") from error
                offset += len(line)
        if needs_salvage or self._size_bytes == 0:
            self._salvage_file()
            return
        synced_bytes = self._check_synced_records()
        os.ftruncate(self._descriptor, self._size_bytes)
        # After a failed writeback the tail is only in clean pages of the cache, which no sync writes.
        with open(self._descriptor, "rb", closefd=False) as file:
            file.seek(synced_bytes)
            while content := file.read(MAX_BATCH_BYTES):
                self._write_bytes(content, synced_bytes)
                synced_bytes += len(content)
        # An earlier process may have crashed between its rename and this sync. The marker must not describe a log that can still vanish.
        sync_file(self._directory_descriptor)
        self._sync_log()

    def _is_loss_accepted(self) -> bool:
        """Returns whether the operator has deleted the sync marker, which opening creates empty."""
        return os.fstat(self._marker_descriptor).st_size == 0

    def _salvage_file(self) -> None:
        """Replaces a damaged log with what its intact records show, if that loss is accepted.

        A lost pending entry keeps its sequence, and has no transaction.
        """
        if not self._is_loss_accepted():
            raise OutboxFileError(f"{self._path}: the synced record at offset {self._size_bytes} is damaged; to continue with the intact records, delete {SYNC_MARKER_NAME}")
        try:
            intact, references = self._replay_intact_records()
        except DECODING_ERRORS as error:
            raise OutboxFileError(f"{self._path}: {error!r}") from error
        if self._size_bytes == 0:
            # Without the header, an entry before the first intact one cannot be told from a compacted one.
            self.acknowledged_sequence = min((sequence for sequence, entry in intact.items() if "identity" in entry), default=self.last_sequence + 1) - 1
        self._acknowledged_reference = references.get(max((sequence for sequence in references if sequence <= self.acknowledged_sequence), default=0), "")
        entries, identity = [], self.last_identity
        for sequence in range(self.acknowledged_sequence + 1, self.last_sequence + 1):
            entry = intact.get(sequence, {})
            if "identity" not in entry:
                # The request number only identifies the result.
                identity = {"client_id": "", "request_number": generate_request_number(identity.get("request_number", 0), True)}
                entry = {"type": "entry", "sequence": sequence, "identity": identity, **entry}
            entries.append(entry)
        self._rewrite_file(entries)

    def _replay_intact_records(self) -> tuple[dict[int, JsonObject], dict[int, str]]:
        """Sets the state that the intact records imply, and returns the pending entries among them and the known references, both by sequence.

        A lost entry whose reference is the newest one appears with only that field.
        """
        entries: dict[int, JsonObject] = {}
        references: dict[int, str] = {}
        reference_sequence = self._header_sequence
        with open(self._descriptor, "rb", closefd=False) as file:
            file.seek(0)
            while line := file.readline(MAX_RECORD_BYTES):
                # A damaged line end joins a record to the previous one.
                if (record := decode_record(line[max(line.rfind(RECORD_START) - 8, 0) :])) is None:
                    continue
                sequence = record["sequence"]
                highest_sequence = max(sequence, record.get("last_sequence", 0))
                self.last_sequence = max(self.last_sequence, highest_sequence)
                if record.get("reference") or _sets_reference(record):
                    references[highest_sequence] = record.get("reference", "")
                if record.get("reference") and highest_sequence > reference_sequence or "transaction" in record:
                    self.last_reference, reference_sequence = record.get("reference", ""), highest_sequence
                if record["type"] == "entry":
                    self.last_identity = record["identity"]
                    if sequence > self.acknowledged_sequence:
                        entries[sequence] = record
                elif record["type"] == "batch":
                    self.batch, self.acknowledged_sequence = record, max(self.acknowledged_sequence, sequence - 1)
                elif record["type"] == "abandonment":
                    self.abandoned_sequence, self.acknowledged_sequence = sequence, max(self.acknowledged_sequence, sequence - 1)
                elif record["type"] == "acknowledgement":
                    self.acknowledged_sequence = max(self.acknowledged_sequence, sequence)
                    entries.pop(sequence, None)
        entries.setdefault(reference_sequence, {"reference": self.last_reference})
        return {sequence: entry for sequence, entry in entries.items() if sequence > self.acknowledged_sequence}, references

    def _apply_record(self, record: JsonObject) -> None:
        record_type, sequence = record["type"], record["sequence"]
        if self._size_bytes == 0:
            if record_type != "header" or record.get("format_version") not in (MIN_FORMAT_VERSION, FORMAT_VERSION):
                raise ValueError(f"type={record_type!r:.32} format_version={record.get('format_version')}, expected a header with format_version from {MIN_FORMAT_VERSION} to {FORMAT_VERSION}")
            self.format_version = record["format_version"]
            self.last_sequence = self.acknowledged_sequence = self._header_sequence = int(sequence)
            self.last_reference, self.last_identity = record.get("reference", ""), record.get("identity", {})
        elif record_type == "format" and record["format_version"] == FORMAT_VERSION:
            self.format_version = FORMAT_VERSION
        elif record_type == "entry" and sequence == self.last_sequence + 1:
            self.last_sequence, self.last_identity = sequence, record["identity"]
            if _sets_reference(record):
                self.last_reference = record.get("reference", "")
        elif record_type == "batch" and sequence <= self.acknowledged_sequence + 1 and record["last_sequence"] <= self.last_sequence:
            self.batch = record
        elif record_type == "abandonment" and sequence == self.acknowledged_sequence + 1 <= self.last_sequence:
            self.abandoned_sequence = sequence
        elif record_type == "acknowledgement" and sequence == self.acknowledged_sequence + 1 <= self.last_sequence:
            self.acknowledged_sequence = sequence
        elif record_type == "acknowledgement" and sequence <= self.acknowledged_sequence:
            pass  # The Java client of release 0.3.0 repeats it after a flush inside a handler.
        else:
            raise ValueError(f"type={record_type!r:.32} sequence={sequence} cannot follow entry {self.last_sequence} and acknowledgement {self.acknowledged_sequence}")

    def _rewrite_file(self, entries: Sequence[JsonObject]) -> None:
        """Replaces the file with one that has the state and the pending entries.

        The header has no reference of a pending entry, since the status must not name one that is lost without a result.
        """
        header = {"type": "header", "sequence": self.acknowledged_sequence, "format_version": FORMAT_VERSION, "reference": self._acknowledged_reference, "identity": self.last_identity}
        records = [header, *entries, *([self.batch] if self.batch else [])]
        if self.abandoned_sequence > self.acknowledged_sequence:
            records.append({"type": "abandonment", "sequence": self.abandoned_sequence, "reference": entries[0].get("reference", "")})
        replace_file(self._path, ".tmp", b"".join(encode_record(record, 0) for record in records), 0o600)
        self._recover_file()


_open_logs: weakref.WeakSet[OutboxLog] = weakref.WeakSet()


def _release_inherited_logs() -> None:
    for log in _open_logs:
        log.release_inherited_files()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_release_inherited_logs)
