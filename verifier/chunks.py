"""Reads the chunk files of a ledger directory, and checks their headers, frames, boundaries and footers."""

import re
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

from codec import (
    HASH_SIZE,
    CheckError,
    append_crc,
    compute_crc,
    decode_integer,
    encode_u32,
    encode_u64,
    require_equal,
    require_range,
    require_that,
)
from records import find_record_version
from replay import BLOCK_SIZE, Replay

_METADATA_PATTERN = re.compile(r"\.DS_Store|Thumbs\.db|desktop\.ini|\._.*", re.DOTALL)
_NAME_PATTERN = re.compile(r"(?P<first>[0-9]{20})(?:-(?P<last>[0-9]{20})\.chunk|\.open)")
_FORMAT_VERSION = 1
_FOOTER_MAGIC = b"LKVINDEX"
_FRAME_HEADER_SIZE = 8
_MAXIMUM_BODY_SIZE = 5_242_880
_MAXIMUM_PREFIX_SIZE = 31
_MAXIMUM_CANDIDATE_COUNT = 64


@dataclass
class Position:
    """The location that a failure names."""

    file: str
    offset: int = 0
    version: int = 0


class _ChunkLayout:
    """The boundary rule and the expected footer of one chunk."""

    def __init__(self, replay: Replay) -> None:
        self._replay = replay
        self._index: list[tuple[int, bytes]] = []
        self.first_version = replay.tree.size + 1
        self._genesis = replay.genesis.get_genesis_at(self.first_version)
        self.header = append_crc(b"LKVCHUNK" + encode_u32(_FORMAT_VERSION)) + append_crc(
            self._genesis.ledger_id
            + b"".join(map(encode_u64, (self.first_version, replay.term, replay.time)))
            + b"".join(replay.tree.hashes)
        )
        self.end_offset = len(self.header)

    def has_records(self) -> bool:
        return bool(self._index)

    def accepts_frame(self, frame_size: int) -> bool:
        """Reports whether the next record belongs in this chunk."""
        block_count = self._replay.tree.size // BLOCK_SIZE - (self.first_version - 1) // BLOCK_SIZE + 1
        chunk_size = self.end_offset + frame_size + 52 + 40 * block_count
        is_same_ledger = self._replay.genesis.get_genesis_at(self._replay.tree.size + 1) is self._genesis
        return not self.has_records() or (is_same_ledger and chunk_size <= self._genesis.chunk_size_bytes)

    def add_frame(self, frame_size: int) -> None:
        """Accounts for the record that the replay has just appended."""
        block_tree = self._replay.block_tree
        if not self.has_records() or block_tree.size == 1:
            self._index.append((self.end_offset, bytes(HASH_SIZE)))
        if block_tree.size == BLOCK_SIZE:
            self._index[-1] = (self._index[-1][0], block_tree.compute_root())
        self.end_offset += frame_size

    def encode_footer(self) -> bytes:
        tree = self._replay.tree
        index = b"".join(append_crc(encode_u32(offset) + block_hash) for offset, block_hash in self._index)
        return _FOOTER_MAGIC + index + append_crc(encode_u64(tree.size) + tree.compute_root())


def _list_chunk_paths(directory: Path) -> list[Path]:
    """Returns the entries in order of name, with the files under an archive's directory "ranges" in its place."""
    ranges = directory / "ranges"
    paths = list(directory.iterdir())
    if ranges.is_dir():
        paths.remove(ranges)
        paths += (path for path in ranges.rglob("*") if not path.is_dir())
    return sorted((path for path in paths if not _METADATA_PATTERN.fullmatch(path.name)), key=lambda path: path.name)


def check_ledger_directory(directory: Path) -> None:
    """Fails for a path that is no directory, that encloses the ledger directory, or whose first chunks are pruned."""
    names = [name for path in _list_chunk_paths(directory) if (name := _NAME_PATTERN.fullmatch(path.name))]
    if not names:
        for path in directory.iterdir():
            require_that(path.name != "ledger", f"it holds no chunk; its ledger directory is {path}")
            require_that(not (path / "archive.json").exists(), "it is an archive or a backup; use ledgerkv audit extract")
        return
    first_version = int(names[0]["first"])
    for path in (directory.absolute(), directory.resolve()):
        marker = path.with_name(path.name + ".pruned")
        if first_version > 1 and marker.is_file() and decode_integer(marker.read_bytes()[32:40]) >= first_version:
            raise CheckError(f"the versions before {first_version} are pruned; use ledgerkv audit extract")


class DirectoryVerifier:
    """Feeds the records of a directory to a Replay. After a CheckError, position is that of the failure."""

    def __init__(self, replay: Replay, position: Position) -> None:
        self._replay = replay
        self._position = position
        self._previous_layout: _ChunkLayout | None = None

    def verify_directory(self, directory: Path) -> None:
        paths = _list_chunk_paths(directory)
        for path in paths:
            self._position.file, self._position.offset = str(path), 0
            self._position.version = self._replay.tree.size + 1
            name = _NAME_PATTERN.fullmatch(path.name)
            if not name or not path.is_file():
                raise CheckError("the file is not a chunk file")
            require_equal("the first version in the name", int(name["first"]), self._position.version)
            is_sealed = name["last"] is not None
            with path.open("rb") as file:
                self._verify_chunk(file, is_open=not is_sealed, is_last=path == paths[-1])
            if is_sealed:
                require_equal("the last version in the name", int(name["last"]), self._replay.tree.size)
        self._position.version = self._replay.tree.size + 1
        self._replay.check_end()

    def _verify_chunk(self, file: BinaryIO, is_open: bool, is_last: bool) -> None:
        may_be_incomplete = is_open and is_last
        layout = _ChunkLayout(self._replay)
        if not self._compare_bytes("header", file.read(len(layout.header)), layout.header, may_be_incomplete):
            return
        while True:
            self._position.offset, self._position.version = layout.end_offset, self._replay.tree.size + 1
            frame_header = file.read(_FRAME_HEADER_SIZE)
            if frame_header == _FOOTER_MAGIC or (layout.has_records() and _FOOTER_MAGIC.startswith(frame_header)):
                break
            body = _read_body(file, frame_header, self._position.version)
            if body is None:
                require_that(may_be_incomplete, "the file ends before its footer")
                return
            frame_size = _FRAME_HEADER_SIZE + len(body)
            require_that(layout.accepts_frame(frame_size), "the record belongs in the next chunk")
            if self._previous_layout and not layout.has_records():
                require_that(not self._previous_layout.accepts_frame(frame_size), "the record belongs in the previous chunk")
            self._replay.append_record(body)
            layout.add_frame(frame_size)

        require_that(layout.has_records(), "the footer follows no record")
        self._position.version = self._replay.tree.size
        footer = layout.encode_footer()
        self._compare_bytes("footer", frame_header + file.read(len(footer) - len(frame_header)), footer, is_open)
        require_that(not file.read(1), "bytes follow the footer")
        self._previous_layout = layout

    def _compare_bytes(self, name: str, actual: bytes, expected: bytes, may_be_incomplete: bool) -> bool:
        """Advances the position over actual, and reports whether actual is complete."""
        for actual_byte, expected_byte in zip(actual, expected):
            require_equal(f"the {name} byte", actual_byte, expected_byte)
            self._position.offset += 1
        require_that(len(actual) == len(expected) or may_be_incomplete, f"the file ends inside its {name}")
        return len(actual) == len(expected)


def _read_body(file: BinaryIO, frame_header: bytes, version: int) -> bytes | None:
    """Returns None if the file ends inside the frame."""
    if len(frame_header) < _FRAME_HEADER_SIZE:
        return None
    length = require_range("the body length", decode_integer(frame_header[:4]), 1, _MAXIMUM_BODY_SIZE)
    body = file.read(length)
    if len(body) < length:
        _check_incomplete_frame(frame_header + body, version)
        return None
    require_equal("the frame's checksum", frame_header[4:], compute_crc(frame_header[:4] + body))
    return body


def _check_incomplete_frame(tail: bytes, version: int) -> None:
    """Requires that tail is an interrupted write of version. A damaged length would hide that record and all later ones."""
    length, body = decode_integer(tail[:4]), tail[_FRAME_HEADER_SIZE:]
    for size in {length ^ mask << shift for shift in range(0, 32, 8) for mask in range(1, 256)} | {len(body)}:
        if 0 < size <= len(body) and tail[4:_FRAME_HEADER_SIZE] == compute_crc(encode_u32(size) + body[:size]):
            raise CheckError(f"the body length is {length}, and the checksum matches length {size}")
    if (stated_version := find_record_version(body)) is not None:
        require_equal("the version of the incomplete record", stated_version, version)
    candidate_count = 0
    for offset in range(1, len(tail) - _FRAME_HEADER_SIZE):
        start, size = offset + _FRAME_HEADER_SIZE, decode_integer(tail[offset : offset + 4])
        if not 0 < size <= len(tail) - start:
            continue
        later_version = find_record_version(tail[start : start + min(size, _MAXIMUM_PREFIX_SIZE)])
        if later_version is None or not 0 < later_version - version <= offset // _FRAME_HEADER_SIZE:
            continue
        if tail[offset + 4 : start] == compute_crc(encode_u32(size) + tail[start : start + size]):
            raise CheckError(f"the body length is {length}, and the valid record {later_version} starts {offset} bytes later")
        candidate_count += 1
        require_range("the number of later record headers in an incomplete frame", candidate_count, 0, _MAXIMUM_CANDIDATE_COUNT)
