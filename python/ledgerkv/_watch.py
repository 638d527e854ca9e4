"""Follows the committed transactions under prefixes across node failures."""

from __future__ import annotations

import logging
import math
import time
import urllib.parse
from collections import Counter
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from typing import cast

from ._attempt import Attempt, advance_attempts
from ._background import CLOSE_POLL_SECONDS
from ._balancer import Endpoint, compute_backoff
from ._call import FAILOVER_MULTIPLIER, MAX_BACKOFF_SECONDS, MAX_CONCURRENT_ATTEMPTS, MIN_BACKOFF_SECONDS, UnsuitableEndpoints
from ._codec import check_integer, check_string, decode_event, decode_failure, decode_json, decode_transaction_id, format_position
from ._dial import dial_endpoint
from ._errors import LedgerError, create_timeout_error, is_retryable, is_unsuitable
from ._hedging import LatencyClass
from ._http import MAX_HEAD_BYTES, Connection, ProtocolError
from ._model import Cursor, Event, Position, Progress, TransactionId
from ._steps import Steps, run_steps
from ._transport import Request, Transport, describe_io_error, describe_response

# Outlasts a node's progress interval and its wait for an election.
SILENCE_TIMEOUT_SECONDS = 3.0
# Makes a node refuse a watch before the client abandons it.
START_TIMEOUT = "2s"
# Admits the largest record with every byte escaped.
MAX_EVENT_BYTES = 40 << 20
MAX_PARTITION_COUNT = 256

_logger = logging.getLogger("ledgerkv")


def parse_events(parts: Iterable[bytes], ledger_id: str | None = None) -> Iterator[Event | Progress]:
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
                    yield decode_json(bytes(data), lambda body: decode_event(body, ledger_id))
                elif data and event_type == b"progress":
                    yield Progress(decode_json(bytes(data), decode_transaction_id), ledger_id)
                elif data and event_type == b"error":
                    raise decode_json(bytes(data), decode_failure)
                data, event_type = bytearray(), b""
        line += remainder
        if len(line) + len(data) > MAX_EVENT_BYTES:
            raise LedgerError("invalid_response", f"an event exceeds {MAX_EVENT_BYTES} bytes")


class _WatchAttempt(Attempt):
    """Completes with the head of the response, on a connection of its own."""

    def __init__(self, transport: Transport, endpoint: Endpoint, request: Request, get_silence_timeout: Callable[[], float]) -> None:
        self._transport = transport
        self._get_silence_timeout = get_silence_timeout
        # The ledger that has accepted the watch. The client may leave it later.
        self.ledger_id: str | None = None
        super().__init__(transport, endpoint, request)

    def advance_exchange(self) -> None:
        super().advance_exchange()
        self.deadline = time.monotonic() + self._get_silence_timeout()

    def close_connection(self) -> None:
        if self.wait:
            self.cancel_exchange()
        if self._connection:
            self._connection.socket.close()

    def receive_events(self) -> Generator[Event | Progress, None, None]:
        """Yields the events of the completed attempt, and then raises LedgerError."""
        if self.failure:
            raise self.failure
        assert self._connection
        connection: Connection = self._connection
        try:
            for event in parse_events(iter(lambda: run_steps(connection.read_body_part(), self._get_silence_timeout()), b""), self.ledger_id):
                if not self._transport.is_trusted(connection):
                    raise ConnectionError("the trusted CAs have changed, or the server's certificate has expired")
                yield event
            raise ProtocolError("the watch ended")
        except OSError as error:
            raise describe_io_error(self.endpoint, error) from error

    def _exchange_messages(self, transport: Transport, request: Request) -> Steps[None]:
        try:
            self._connection = connection = yield from dial_endpoint(self.endpoint, transport.get_tls_context())
            ledger_id = transport.ledger_id
            head = yield from connection.send_request(transport.encode_request(self.endpoint, request, ledger_id))
            transport.record_response(self.endpoint, head, ledger_id)
            self.ledger_id = head.headers.get("ledger-id") or ledger_id
            if head.status != 200:
                self.failure = describe_response(self.endpoint, head.status, (yield from connection.read_body(MAX_HEAD_BYTES)))
        except LedgerError as failure:
            self.failure = failure
        except OSError as error:
            self.failure = describe_io_error(self.endpoint, error)


class _Watch:
    def __init__(self, transport: Transport, selection: list[tuple[str, str]], after: Position | Cursor | None, start_timeout: float) -> None:
        self._transport = transport
        self._selection = selection
        self._after = after
        # None from the first event.
        self._start_deadline: float | None = time.monotonic() + start_timeout
        self._failure_counts: Counter[Endpoint] = Counter()
        self._in_flight: list[_WatchAttempt] = []

    def run_attempts(self) -> Generator[Event | Progress, None, None]:
        transport, unsuitable, delay = self._transport, UnsuitableEndpoints(self._transport), 0.0
        while True:
            attempt = self._wait_for_attempt(delay)
            try:
                yield from self._follow_attempt(attempt)
            except LedgerError as failure:
                # The endpoints have served this watch, so a status without the API's error is that of a gateway whose link is down.
                is_gateway_page = failure is attempt.failure and failure.code == "invalid_response" and self._start_deadline is None
                if not is_retryable(failure) and not is_gateway_page:
                    raise
                attempt.rotate_addresses()
                transport.record_failure(attempt.endpoint, failure)
                if unsuitable.record_failure(attempt.endpoint, failure, is_unsuitable(failure) and (self._start_deadline is not None or failure.code == "wrong_ledger")):
                    raise
                if self._start_deadline and time.monotonic() >= self._start_deadline:
                    raise create_timeout_error(failure) from failure
                _logger.debug("reconnecting the watch of %r: %s", self._selection, failure)
            finally:
                attempt.close_connection()
            self._failure_counts[attempt.endpoint] += 1
            # An endpoint with an attempt in flight cannot take the next one.
            retry_count = self._failure_counts.total() - len(transport.balancer.endpoints)
            delay = compute_backoff(MIN_BACKOFF_SECONDS, MAX_BACKOFF_SECONDS, max(retry_count, 0)) if retry_count + len(self._in_flight) >= 0 else 0.0

    def cancel_attempts(self, winner_start_time: float = -math.inf) -> None:
        """Penalizes the endpoints of the attempts that started before winner_start_time."""
        while self._in_flight:
            loser = self._in_flight.pop()
            loser.close_connection()
            if loser.start_time < winner_start_time:
                self._transport.balancer.penalize_endpoint(loser.endpoint)

    def _follow_attempt(self, attempt: _WatchAttempt) -> Iterator[Event | Progress]:
        for index, event in enumerate(attempt.receive_events()):
            self._transport.check_usable()
            after = self._after.transaction_id if isinstance(self._after, Cursor) else self._after
            if isinstance(after, TransactionId) and event.transaction_id.version <= after.version and event != Progress(after):
                raise LedgerError("invalid_response", f"{attempt.endpoint.url}: event {event.transaction_id} does not follow {after}")
            self._transport.accept_response(attempt.endpoint, attempt.ledger_id, event.transaction_id)
            self._after, self._start_deadline = event.transaction_id, None
            if index == 1:  # Every connection starts with a progress event, so one event shows no health.
                self._failure_counts.clear()
            yield event

    def _get_silence_timeout(self) -> float:
        """Ends with the start timeout, until the first event."""
        if self._start_deadline is None:
            return SILENCE_TIMEOUT_SECONDS
        return min(SILENCE_TIMEOUT_SECONDS, max(self._start_deadline - time.monotonic(), 0))

    def _wait_for_attempt(self, delay: float) -> _WatchAttempt:
        """Returns the next attempt that a node has accepted or that has failed.

        It starts one after delay. Until the first event it also hedges, and the other attempts continue after a failure.
        """
        hedging, due_time, last_start_time = self._transport.hedging, time.monotonic() + delay, None
        hedge_delay = hedging.begin_call(LatencyClass.LINEARIZABLE_READ)
        try:
            while not (completed := [attempt for attempt in self._in_flight if attempt.wait is None]):
                self._transport.check_usable()
                if (now := time.monotonic()) < due_time:
                    advance_attempts(self._in_flight, min(due_time, now + CLOSE_POLL_SECONDS))
                    continue
                due_time = now + hedge_delay if self._start_deadline else math.inf
                endpoint = self._transport.balancer.select_endpoint(self._failure_counts, [attempt.endpoint for attempt in self._in_flight])
                if endpoint is None or len(self._in_flight) >= MAX_CONCURRENT_ATTEMPTS:
                    due_time = math.inf  # The next attempt follows a failure.
                elif last_start_time is None or now - last_start_time >= FAILOVER_MULTIPLIER * hedge_delay or len(self._in_flight) == 1 and hedging.try_acquire_hedge():
                    self._in_flight.append(_WatchAttempt(self._transport, endpoint, self._create_request(), self._get_silence_timeout))
                    last_start_time = now
        finally:
            hedging.end_call(LatencyClass.LINEARIZABLE_READ, None)
        self._in_flight.remove(completed[0])
        if completed[0].failure is None:
            self.cancel_attempts(completed[0].start_time)
        return completed[0]

    def _create_request(self) -> Request:
        query = [*self._selection, ("timeout", START_TIMEOUT)]
        if position := str(self._after) if isinstance(self._after, Cursor) else format_position(self._after):
            query.append(("after", position))
        return Request("/v1/watch?" + urllib.parse.urlencode(query), LatencyClass.BULK)


def watch_prefixes(
    transport: Transport, prefix: str | Sequence[str], partition: tuple[int, int] | None, after: Position | Cursor | None, start_timeout: float
) -> Generator[Event | Progress, None, None]:
    prefixes = prefix if isinstance(prefix, (list, tuple)) else [prefix]
    if not prefixes:
        raise ValueError("prefix is an empty list, expected at least one prefix; '' selects every key")
    selection = [("prefix", check_string("prefix", cast(str, element))) for element in prefixes]
    if partition is not None:
        count = check_integer("partition count", partition[1], 1, MAX_PARTITION_COUNT)
        selection.append(("partition", f"{check_integer('partition index', partition[0], 0, count - 1)}/{count}"))
    watch = _Watch(transport, selection, after, start_timeout)
    try:
        yield from watch.run_attempts()
    finally:
        watch.cancel_attempts()
