"""HTTP/1.1 on a non-blocking socket. http.client blocks, so it would need a thread per attempt."""

from __future__ import annotations

import math
import re
import selectors
import socket
import ssl
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar

from ._steps import Steps, Wait

MAX_HEAD_BYTES = 16 << 10
MAX_BODY_BYTES = 256 << 20
_TRANSFER_BYTES = 64 << 10

_STATUS_LINE_PATTERN = re.compile(r"HTTP/1\.([01]) ([0-9]{3})(?: .*)?")
_CHUNK_SIZE_PATTERN = re.compile(rb"([0-9A-Fa-f]{1,15}) *(?:;.*)?")
_LENGTH_PATTERN = re.compile(r"[0-9]{1,18}")

T = TypeVar("T")


class ProtocolError(OSError):
    """A response that is truncated, too large or not HTTP."""


def retry_until_ready(link: socket.socket, operation: Callable[[], T], events: int) -> Steps[T]:
    while True:
        try:
            return operation()
        except ssl.SSLWantReadError:
            awaited = selectors.EVENT_READ
        except ssl.SSLWantWriteError:
            awaited = selectors.EVENT_WRITE
        except BlockingIOError:
            awaited = events
        yield Wait(link, awaited)


@dataclass
class ResponseHead:
    status: int
    headers: dict[str, str]
    """The names are in lower case."""


class Connection:
    """Has at most one request in flight."""

    def __init__(self, link: socket.socket, certificate_uris: frozenset[str] = frozenset(), certificate_expiry_time: float = math.inf) -> None:
        self.certificate_uris = certificate_uris
        self.certificate_expiry_time = certificate_expiry_time
        self.socket = link
        self.response_count = 0
        self.peer_address: tuple[str, int] | None = None
        # The part of the response to the latest request that has arrived.
        self.received_bytes = 0
        self._buffer = bytearray()
        self._keeps_alive = False
        # The unread bytes of the body or of its current chunk. None reads until the server closes.
        self._remaining_bytes: int | None = 0
        self._has_more_chunks = False

    def is_reusable(self) -> bool:
        return self._keeps_alive and self._remaining_bytes == 0 and not self._has_more_chunks and not self._buffer

    def send_request(self, message: bytes) -> Steps[ResponseHead]:
        unsent, self.received_bytes = memoryview(message), 0
        try:
            while unsent:
                sent_bytes = yield from retry_until_ready(self.socket, lambda: self.socket.send(unsent[:_TRANSFER_BYTES]), selectors.EVENT_WRITE)
                unsent = unsent[sent_bytes:]
        except OSError:
            pass  # A node may refuse a request and close the connection before it has read the body.
        yield Wait(self.socket, selectors.EVENT_READ)
        while (head := (yield from self._read_head())).status < 200:
            pass
        self._keeps_alive &= not unsent
        self.response_count += 1
        return head

    def read_body(self, max_bytes: int = MAX_BODY_BYTES) -> Steps[bytes]:
        body = bytearray()
        while part := (yield from self.read_body_part()):
            body += part
            if len(body) > max_bytes:
                raise ProtocolError(f"response body exceeds {max_bytes} bytes")
        return bytes(body)

    def read_body_part(self) -> Steps[bytes]:
        """Returns the next bytes of the body, or none at its end."""
        if self._has_more_chunks and self._remaining_bytes == 0:
            yield from self._read_chunk_size()
        if self._remaining_bytes == 0:
            return b""
        if not self._buffer:
            yield from self._fill_buffer(may_end=self._remaining_bytes is None)
        part = bytes(self._buffer[: self._remaining_bytes])
        del self._buffer[: len(part)]
        if self._remaining_bytes is not None:
            self._remaining_bytes -= len(part)
        return part

    def _read_head(self) -> Steps[ResponseHead]:
        status_line, *lines = (yield from self._read_until(b"\r\n\r\n")).decode("latin-1").split("\r\n")
        match = _STATUS_LINE_PATTERN.fullmatch(status_line)
        if match is None:
            raise ProtocolError(f"status line is {status_line!r:.64}, expected HTTP/1.1 and a status")
        headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
        self._keeps_alive = match[1] == "1" and "close" not in headers.get("connection", "").lower()
        self._has_more_chunks = headers.get("transfer-encoding", "").lower() == "chunked"
        length = "0" if self._has_more_chunks else headers.get("content-length")
        if length is not None and not _LENGTH_PATTERN.fullmatch(length):
            raise ProtocolError(f"header Content-Length is {length!r:.64}, expected a number")
        self._remaining_bytes = None if length is None else int(length)
        return ResponseHead(int(match[2]), headers)

    def _read_chunk_size(self) -> Steps[None]:
        # An empty line ends the previous chunk.
        line = (yield from self._read_until(b"\r\n")) or (yield from self._read_until(b"\r\n"))
        match = _CHUNK_SIZE_PATTERN.fullmatch(line)
        if match is None:
            raise ProtocolError(f"chunk size is {line!r:.64}, expected a hexadecimal number")
        self._remaining_bytes = int(match[1], 16)
        if self._remaining_bytes == 0:
            while (yield from self._read_until(b"\r\n")):
                pass
            self._has_more_chunks = False

    def _read_until(self, delimiter: bytes) -> Steps[bytes]:
        while (index := self._buffer.find(delimiter, 0, MAX_HEAD_BYTES)) < 0:
            if len(self._buffer) >= MAX_HEAD_BYTES:
                raise ProtocolError(f"response headers exceed {MAX_HEAD_BYTES} bytes")
            yield from self._fill_buffer(may_end=False)
        text = bytes(self._buffer[:index])
        del self._buffer[: index + len(delimiter)]
        return text

    def _fill_buffer(self, may_end: bool) -> Steps[None]:
        received = yield from retry_until_ready(self.socket, lambda: self.socket.recv(_TRANSFER_BYTES), selectors.EVENT_READ)
        if not received and not may_end:
            raise ProtocolError("the connection closed before the end of the response")
        self._buffer += received
        self.received_bytes += len(received)
