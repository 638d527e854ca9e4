"""Sends one request to as many nodes as it takes to get a final response."""

from __future__ import annotations

import math
import threading
import time
from collections import Counter

from ._attempt import Attempt, advance_attempts
from ._background import CLOSE_POLL_SECONDS, drain_attempt, maintain_standby
from ._balancer import Endpoint, compute_backoff
from ._errors import LedgerError, create_timeout_error, decide_outcome, is_unsuitable
from ._hedging import MIN_LINK_LIMIT_BYTES
from ._transport import Request, Transport

# Reaches a live node while two of five are paused.
MAX_CONCURRENT_ATTEMPTS = 3
# After this many hedge delays the nodes in use are presumed dead, and another attempt needs no budget.
FAILOVER_MULTIPLIER = 20
# An attempt that completes this many hedge delays after the winner penalizes its endpoint.
GRACE_MULTIPLIER = 2
MIN_BACKOFF_SECONDS = 0.01
MAX_BACKOFF_SECONDS = 0.5


class Call:
    """Coordinates the attempts on the caller's thread."""

    def __init__(self, transport: Transport, request: Request, deadline: float, canceled: threading.Event | None = None) -> None:
        self._transport = transport
        self._request = request
        self._deadline = deadline
        self._canceled = canceled or transport.closed
        self._in_flight: list[Attempt] = []
        self._receiver: Attempt | None = None
        self._attempt_counts: Counter[Endpoint] = Counter()
        self._unsuitable: set[Endpoint] = set()
        self._hedge_delay = self._last_start_time = self._next_attempt_time = 0.0
        # Whether the next attempt replaces a failed one. Otherwise it is a hedge.
        self._is_retry_due = True
        self._failure_count = self._backoff_count = 0
        self._last_failure: LedgerError | None = None
        self._may_be_submitted = False
        self._size_bytes = len(request.body or b"")
        self._is_serial = self._size_bytes > transport.hedging.link.size_bytes

    def execute_request(self) -> Attempt:
        """Returns the attempt that got status 200. The LedgerError of a write has an outcome that covers every attempt."""
        transport, latency = self._transport, None
        transport.check_usable()
        transport.last_call_time = time.monotonic()
        self._hedge_delay = transport.hedging.begin_call(self._request.latency_class)
        try:
            winner = self._wait_for_final_attempt()
            latency = time.monotonic() - winner.start_time
            while self._in_flight:
                drain_attempt(transport, self._release_attempt(self._in_flight[0]), GRACE_MULTIPLIER * self._hedge_delay)
            maintain_standby(transport)
            if winner.failure:
                raise winner.failure
            transport.hedging.link.record_response(self._size_bytes, latency, transport.attempt_timeout)
            return winner
        except LedgerError as failure:
            self._cancel_attempts()
            failure.outcome = decide_outcome(failure, self._may_be_submitted) if self._request.is_write else None
            raise
        finally:
            self._cancel_attempts()
            transport.hedging.end_call(self._request.latency_class, latency)

    def _wait_for_final_attempt(self) -> Attempt:
        while True:
            for attempt in [attempt for attempt in self._in_flight if attempt.wait is None]:
                self._release_attempt(attempt)
                if attempt.failure is None or attempt.is_final():
                    return attempt
                self._schedule_retry(attempt.endpoint, attempt.failure)
                if attempt.has_timed_out and attempt.may_be_submitted() and self._size_bytes > MIN_LINK_LIMIT_BYTES:
                    self._record_link_timeout(attempt.failure)
            now = time.monotonic()
            if self._canceled.is_set() or self._transport.closed.is_set():
                raise LedgerError("closed", "the client or the outbox was closed during the call")
            if now >= self._deadline:
                failure = create_timeout_error(self._last_failure)
                for attempt in self._in_flight:
                    self._transport.record_failure(attempt.endpoint, failure)
                raise failure
            self._keep_one_receiver(now)
            if now >= self._next_attempt_time:
                self._start_due_attempt(now)
            if all(attempt.wait for attempt in self._in_flight):
                advance_attempts(self._in_flight, min(self._next_attempt_time, self._deadline, now + CLOSE_POLL_SECONDS))

    def _keep_one_receiver(self, now: float) -> None:
        """Lets one attempt at a time receive a large response, since copies would share the link."""
        if receivers := [attempt for attempt in self._in_flight if attempt.get_stall_time() > now]:
            if self._receiver is None or self._receiver not in receivers:
                self._receiver = receivers[0]
            self._next_attempt_time = self._receiver.get_stall_time()
            for attempt in receivers:
                if attempt is not self._receiver:
                    self._release_attempt(attempt).cancel_exchange()

    def _record_link_timeout(self, failure: LedgerError) -> None:
        """Continues with one copy at a time, unless the caller can divide the request."""
        self._transport.hedging.link.record_timeout()
        if self._request.is_divisible:
            raise failure
        self._is_serial = True
        for attempt in [attempt for attempt in self._in_flight if attempt.wait]:
            self._release_attempt(attempt).cancel_exchange()

    def _start_due_attempt(self, now: float) -> None:
        endpoint = self._transport.balancer.select_endpoint(self._attempt_counts, [attempt.endpoint for attempt in self._in_flight])
        if endpoint is None or len(self._in_flight) >= (1 if self._is_serial else MAX_CONCURRENT_ATTEMPTS):
            self._next_attempt_time = math.inf  # The next failure resets it.
            return
        is_presumed_dead = now - self._last_start_time >= FAILOVER_MULTIPLIER * self._hedge_delay
        self._next_attempt_time = now + self._hedge_delay
        if self._is_retry_due or is_presumed_dead or self._transport.hedging.try_acquire_hedge():
            if self._in_flight:
                self._next_attempt_time = now + FAILOVER_MULTIPLIER * self._hedge_delay
            self._is_retry_due, self._last_start_time = False, now
            self._attempt_counts[endpoint] += 1
            self._in_flight.append(Attempt(self._transport, endpoint, self._request))

    def _schedule_retry(self, source: Endpoint, failure: LedgerError) -> None:
        """Retries at once while other nodes are untried, and after a backoff if all have failed or the cluster is overloaded."""
        self._transport.record_failure(source, failure)
        endpoints = self._transport.balancer.endpoints
        if is_unsuitable(failure):
            self._unsuitable.add(source)
            if self._unsuitable.issuperset(endpoints):
                raise failure
        self._last_failure = failure
        self._failure_count += 1
        is_overloaded = failure.code == "overloaded"
        self._is_retry_due = not is_overloaded or not self._in_flight
        self._next_attempt_time = time.monotonic()
        if is_overloaded or self._failure_count >= len(endpoints):
            self._next_attempt_time += compute_backoff(MIN_BACKOFF_SECONDS, MAX_BACKOFF_SECONDS, self._backoff_count)
            self._backoff_count += 1

    def _release_attempt(self, attempt: Attempt) -> Attempt:
        self._in_flight.remove(attempt)
        self._may_be_submitted |= attempt.may_be_submitted()
        return attempt

    def _cancel_attempts(self) -> None:
        while self._in_flight:
            self._release_attempt(self._in_flight[0]).cancel_exchange()
