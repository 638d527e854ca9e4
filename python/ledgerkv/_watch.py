"""Follows the committed transactions under a prefix across node failures."""

from __future__ import annotations

import contextlib
import logging
import time
import urllib.parse
from collections import Counter
from collections.abc import Callable, Generator, Iterable, Iterator

from ._balancer import Endpoint, compute_backoff
from ._call import MAX_BACKOFF_SECONDS, MIN_BACKOFF_SECONDS, Call
from ._codec import decode_event, decode_failure, decode_json, decode_transaction_id, format_position
from ._dial import dial_endpoint
from ._errors import LedgerError, create_timeout_error, is_retryable, is_unsuitable
from ._hedging import LatencyClass
from ._http import MAX_HEAD_BYTES, ProtocolError
from ._model import Event, Position, Progress, TransactionId
from ._steps import run_steps
from ._transport import PROBE_REQUEST, Request, Transport, describe_io_error, describe_response

# Outlasts a node's progress interval and its wait for an election.
SILENCE_TIMEOUT_SECONDS = 3.0
# Makes a node refuse a watch before the client abandons it.
START_TIMEOUT = "2s"
# Admits the largest record with every byte escaped.
MAX_EVENT_BYTES = 40 << 20

_logger = logging.getLogger("ledgerkv")


def parse_events(parts: Iterable[bytes]) -> Iterator[Event | Progress]:
    """Parses server-sent events. An event counts only once its final empty line has arrived."""
    line, data, event_type = bytearray(), bytearray(), b""
    for part in parts:
        *line_ends, remainder = part.split(b"\n")
        for line_end in line_ends:
            name, separator, value = bytes(line + line_end).removesuffix(b"\r").partition(b":")
            line.clear()
            if name == b"event":
                event_type = value.strip()
            elif name == b"data":
                data += value + b"\n"
            elif not name and not separator:
                if data and event_type == b"":
                    yield decode_json(bytes(data), decode_event)
                elif data and event_type == b"progress":
                    yield Progress(decode_json(bytes(data), decode_transaction_id))
                elif data and event_type == b"error":
                    raise decode_json(bytes(data), decode_failure)
                data, event_type = bytearray(), b""
        line += remainder
        if len(line) + len(data) > MAX_EVENT_BYTES:
            raise LedgerError("invalid_response", f"an event exceeds {MAX_EVENT_BYTES} bytes")


def _receive_events(
    transport: Transport, endpoint: Endpoint, prefix: str, after: Position | None, get_silence_timeout: Callable[[], float]
) -> Generator[Event | Progress, None, None]:
    """Yields the events of one connection, and then raises LedgerError."""
    query = {"prefix": prefix, "timeout": START_TIMEOUT}
    if position := format_position(after):
        query["after"] = position
    message = transport.encode_request(endpoint, Request("/v1/watch?" + urllib.parse.urlencode(query), LatencyClass.BULK))
    address_index = endpoint.address_index
    try:
        connection = run_steps(dial_endpoint(endpoint, transport.get_tls_context()), get_silence_timeout())
        address_index = connection.address_index
        with connection.socket:
            head = run_steps(connection.send_request(message), get_silence_timeout())
            transport.record_response(endpoint, head)
            if head.status != 200:
                raise describe_response(endpoint, head.status, run_steps(connection.read_body(MAX_HEAD_BYTES), get_silence_timeout()))
            for event in parse_events(iter(lambda: run_steps(connection.read_body_part(), get_silence_timeout()), b"")):
                if not transport.is_trusted(connection):
                    raise ConnectionError("the trusted CAs have changed, or the server's certificate has expired")
                yield event
        raise ProtocolError("the watch ended")
    except OSError as error:
        endpoint.address_index = address_index + 1
        raise describe_io_error(endpoint, error) from error


def watch_prefix(transport: Transport, prefix: str, after: Position | None, start_timeout: float) -> Generator[Event | Progress, None, None]:
    start_deadline: float | None = time.monotonic() + start_timeout
    failure_counts: Counter[Endpoint] = Counter()
    unsuitable: set[Endpoint] = set()

    def get_silence_timeout() -> float:
        """Ends with start_timeout, until the first event."""
        if start_deadline is None:
            return SILENCE_TIMEOUT_SECONDS
        return min(SILENCE_TIMEOUT_SECONDS, max(start_deadline - time.monotonic(), 0))

    if transport.hedging.is_enabled and len(transport.balancer.endpoints) > 1:
        # A hedged probe makes the balancer avoid a paused node. The watch itself reports any failure.
        with contextlib.suppress(LedgerError):
            Call(transport, PROBE_REQUEST, time.monotonic() + min(SILENCE_TIMEOUT_SECONDS, start_timeout / 2)).execute_request()
    while endpoint := transport.balancer.select_endpoint(failure_counts):
        try:
            transport.check_usable()
            with contextlib.closing(_receive_events(transport, endpoint, prefix, after, get_silence_timeout)) as events:
                for index, event in enumerate(events):
                    transport.check_usable()
                    if isinstance(after, TransactionId) and event.transaction_id.version <= after.version and event != Progress(after):
                        raise LedgerError("invalid_response", f"{endpoint.url}: event {event.transaction_id} does not follow {after}")
                    after, start_deadline = event.transaction_id, None
                    if index == 1:  # Every connection starts with a progress event, so one event shows no health.
                        failure_counts.clear()
                        unsuitable.clear()
                    yield event
        except LedgerError as failure:
            if not is_retryable(failure):
                raise
            transport.record_failure(endpoint, failure)
            if is_unsuitable(failure) and (start_deadline or failure.code == "wrong_ledger"):
                unsuitable.add(endpoint)
                if unsuitable.issuperset(transport.balancer.endpoints):
                    raise
            if start_deadline and time.monotonic() > start_deadline:
                raise create_timeout_error(failure) from failure
            _logger.debug("reconnecting the watch of prefix %r: %s", prefix, failure)
        failure_counts[endpoint] += 1
        if (retry_count := failure_counts.total() - len(transport.balancer.endpoints)) >= 0:
            transport.closed.wait(compute_backoff(MIN_BACKOFF_SECONDS, MAX_BACKOFF_SECONDS, retry_count))
