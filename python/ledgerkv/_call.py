"""Sends one request to as many nodes as it takes to get a final response."""

from __future__ import annotations

import math
import time
from collections import Counter, defaultdict, deque

from ._attempt import Attempt, advance_attempts
from ._background import CLOSE_POLL_SECONDS, drain_attempt, maintain_standby
from ._balancer import Endpoint, compute_backoff
from ._errors import LedgerError, create_timeout_error, decide_outcome, is_unsuitable
from ._hedging import MIN_LINK_LIMIT_BYTES, select_slow_link_hedge_delay
from ._signal_safety import Flag
from ._transport import Request, Transport

# Reaches a live node while two of five are paused.
MAX_CONCURRENT_ATTEMPTS = 3
# After this many hedge delays the nodes in use are presumed dead, and another attempt needs no budget.
FAILOVER_MULTIPLIER = 20
# It applies instead if both attempts went to a site that may have failed as a whole.
SITE_FAILOVER_MULTIPLIER = 3
# An attempt that completes this many hedge delays after the winner penalizes its endpoint.
GRACE_MULTIPLIER = 2
MIN_BACKOFF_SECONDS = 0.01
MAX_BACKOFF_SECONDS = 0.5
# A response has stalled after this fraction of the attempt timeout without a byte.
STALL_TIMEOUT_DIVISOR = 5
# Copies of a response are compared at this fraction of the time that an attempt has.
COMPARISON_INTERVAL_DIVISOR = 20
# A copy that is behind continues only if it is this many times as fast as the leading one.
MIN_SPEED_RATIO = 2
# One address can lead to several nodes, of which only some serve another ledger or run an old release.
MIN_UNSUITABLE_COUNT = 5
# Separates the requests for a succession statement during a call that gets no answer, as from a site without power.
SILENCE_INTERVAL_SECONDS = 2.0


def _compute_mean_gains(samples: deque[int]) -> list[int]:
    """Returns the bytes per interval from each earlier sample to the last one."""
    return [(samples[-1] - samples[index]) // (len(samples) - 1 - index) for index in range(len(samples) - 1)]


class UnsuitableEndpoints:
    """Those whose last failure in one call is one that no retry on the same node corrects."""

    def __init__(self, transport: Transport) -> None:
        self._transport, self._ledger_id = transport, transport.ledger_id
        self._endpoints: set[Endpoint] = set()
        self._consecutive_count = 0

    def record_failure(self, source: Endpoint, failure: LedgerError, is_lasting: bool) -> bool:
        """Reports whether the call ends with failure, because no endpoint is suitable."""
        if not is_lasting:
            self._endpoints.discard(source)
            self._consecutive_count = 0
            return False
        self._endpoints.add(source)
        self._consecutive_count += 1
        if not self._endpoints.issuperset(self._transport.balancer.endpoints) or failure.code != "untrusted_certificate" and self._consecutive_count < MIN_UNSUITABLE_COUNT:
            return False
        if not self._transport.may_have_successor(self._ledger_id, source):
            return True
        self._ledger_id, self._endpoints, self._consecutive_count = self._transport.ledger_id, set(), 0
        return False


class Call:
    """Coordinates the attempts on the caller's thread."""

    def __init__(self, transport: Transport, request: Request, deadline: float, canceled: Flag | None = None) -> None:
        self._transport = transport
        self._request = request
        self._deadline = deadline
        self._canceled = canceled or transport.closed
        self._in_flight: list[Attempt] = []
        # The copy of a large response that has the most bytes among those that are arriving. It has stalled at _stall_time.
        self._leading: Attempt | None = None
        self._stall_time = 0.0
        self._compared_bytes: Counter[Attempt] = Counter()
        # The bytes of each copy at the comparisons of the last attempt timeout, once they are at least MIN_LINK_LIMIT_BYTES.
        self._samples: defaultdict[Attempt, deque[int]] = defaultdict(lambda: deque(maxlen=COMPARISON_INTERVAL_DIVISOR + 1))
        self._dropped_count = 0
        self._attempt_counts: Counter[Endpoint] = Counter()
        self._unsuitable = UnsuitableEndpoints(transport)
        self._hedge_delay = self._last_start_time = self._next_attempt_time = 0.0
        # Whether the next attempt replaces a failed one. Otherwise it is a hedge.
        self._is_retry_due = True
        self._failure_count = self._backoff_count = 0
        self._last_failure: LedgerError | None = None
        self._may_be_submitted = False
        self._size_bytes = len(request.body or b"")
        exceeds_link = self._size_bytes > transport.hedging.link.size_bytes
        self._min_hedge_delay = select_slow_link_hedge_delay(deadline - time.monotonic(), transport.attempt_timeout) if exceeds_link else 0.0
        self._is_serial = self._min_hedge_delay == math.inf
        self._has_stream_response = False
        self._awaited_ledger_id, self._next_lookup_time = transport.ledger_id, time.monotonic() + SILENCE_INTERVAL_SECONDS
        # Set if a batch timed out although a node answered it, and no attempt was pending for half of the call.
        self.is_link_sufficient = False

    def execute_request(self) -> Attempt:
        """Returns the attempt that got status 200. The LedgerError of a write has an outcome that covers every attempt."""
        transport, latency = self._transport, None
        transport.check_usable()
        transport.last_call_time = time.monotonic()
        self._hedge_delay = max(transport.hedging.begin_call(self._request.latency_class), self._min_hedge_delay)
        try:
            winner = self._wait_for_final_attempt()
            latency = time.monotonic() - winner.start_time
            self._may_be_submitted |= bool(self._in_flight)  # One that is still connecting sends its request later.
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
        comparison_interval = min(self._transport.attempt_timeout, self._deadline - time.monotonic()) / COMPARISON_INTERVAL_DIVISOR
        comparison_time = time.monotonic() + comparison_interval
        midpoint = (time.monotonic() + self._deadline) / 2
        while True:
            for attempt in [attempt for attempt in self._in_flight if attempt.wait is None]:
                self._release_attempt(attempt)
                if attempt.failure is None or attempt.is_final():
                    return attempt
                self._has_stream_response |= attempt.has_stream_response
                self._schedule_retry(attempt.endpoint, attempt.failure)
                self._postpone_next_copy(attempt)
                if attempt.has_timed_out and attempt.may_be_submitted() and self._size_bytes > MIN_LINK_LIMIT_BYTES:
                    self._record_link_timeout(attempt.failure)
            now = time.monotonic()
            if self._canceled.is_set() or self._transport.closed.is_set():
                raise LedgerError("closed", "the client or the outbox was closed during the call")
            if now >= self._deadline:
                self.is_link_sufficient = self._has_stream_response and all(attempt.start_time >= midpoint for attempt in self._in_flight)
                failure = create_timeout_error(self._last_failure)
                for attempt in self._in_flight:
                    self._transport.record_failure(attempt.endpoint, failure)
                raise failure
            if now >= comparison_time:
                self._compare_copies(now)
                self._check_succession(now)
                comparison_time = now + comparison_interval
            if now >= self._next_attempt_time:
                self._start_due_attempt(now)
            if all(attempt.wait for attempt in self._in_flight):
                advance_attempts(self._in_flight, min(self._next_attempt_time, comparison_time, self._deadline, now + CLOSE_POLL_SECONDS))

    def _check_succession(self, now: float) -> None:
        """Asks for a statement while the call waits, and ends the attempts that wait for a ledger which the client has left."""
        if (ledger_id := self._transport.ledger_id) != self._awaited_ledger_id:
            if self._awaited_ledger_id:
                self._cancel_attempts()
                self._check_pinned_ledger()
                self._is_retry_due, self._next_attempt_time = True, now
            self._awaited_ledger_id = ledger_id
        elif now >= self._next_lookup_time and self._in_flight:
            self._next_lookup_time = now + SILENCE_INTERVAL_SECONDS
            self._transport.record_silence(self._in_flight[0].endpoint)

    def _check_pinned_ledger(self) -> None:
        if (pinned_id := self._request.pinned_ledger_id) and pinned_id != self._transport.ledger_id:
            raise LedgerError("wrong_ledger", f"the request was meant for ledger {pinned_id}, whose successor is {self._transport.ledger_id}")

    def _compare_copies(self, now: float) -> None:
        """Cancels each copy of a large response that is behind another and is not much faster.

        Only a second copy shows whether the slow link is a node's, or the client's own, which all copies share.
        """
        previous_bytes, self._compared_bytes = self._compared_bytes, Counter({attempt: attempt.get_received_bytes() for attempt in self._in_flight})
        gained_bytes, leading, sustained_gain = self._compared_bytes - previous_bytes, None, 0
        for attempt, received_bytes in self._compared_bytes.most_common():
            if received_bytes < MIN_LINK_LIMIT_BYTES:
                break
            self._samples[attempt].append(received_bytes)
            mean_gains = _compute_mean_gains(self._samples[attempt])
            if leading is None:
                if gained_bytes[attempt]:
                    self._leading = leading = attempt
                    # One interval overstates the speed of a response that arrives in bursts, such as TLS records.
                    sustained_gain = min([gained_bytes[attempt], *mean_gains])
                    self._stall_time = now + self._transport.attempt_timeout / STALL_TIMEOUT_DIVISOR
            elif mean_gains and mean_gains[0] <= MIN_SPEED_RATIO * sustained_gain:
                if attempt.start_time < leading.start_time:
                    self._transport.balancer.penalize_endpoint(attempt.endpoint)
                self._dropped_count += 1
                self._release_attempt(attempt).cancel_exchange()
                self._is_retry_due, self._next_attempt_time = True, now
        if arriving := self._select_arriving_copies(gained_bytes):
            self._extend_attempts(arriving, now)

    def _select_arriving_copies(self, gained_bytes: Counter[Attempt]) -> list[Attempt]:
        """Includes the copy with the most bytes while it receives a TLS record, which can take longer than the attempt timeout."""
        arriving = [attempt for attempt in self._in_flight if gained_bytes[attempt] and self._compared_bytes[attempt] >= MIN_LINK_LIMIT_BYTES]
        largest = max(self._in_flight, key=self._compared_bytes.__getitem__, default=None)
        if largest and largest.has_socket_activity and self._compared_bytes[largest] and not gained_bytes[largest]:
            arriving.append(largest)
        for attempt in self._in_flight:
            attempt.has_socket_activity = False
        return arriving

    def _extend_attempts(self, arriving: list[Attempt], now: float) -> None:
        """Restarts the attempt timeout of each copy that is arriving, since other copies may have delayed it.

        A further attempt after each attempt_timeout replaces the failover that the timeout would have caused.
        A call that cannot hedge has no other failover, so its timeout is fixed.
        """
        transport = self._transport
        if not transport.hedging.is_enabled or self._is_serial or len(transport.balancer.endpoints) == 1:
            return
        for attempt in arriving:
            attempt.deadline = now + transport.attempt_timeout
        if now - self._last_start_time >= transport.attempt_timeout:
            self._is_retry_due, self._next_attempt_time, self._stall_time = True, now, now

    def _postpone_next_copy(self, failed: Attempt) -> None:
        """Leaves the link to a larger copy for one attempt_timeout, if failed timed out in its response before it could be compared."""
        received_bytes = failed.get_received_bytes()
        if failed.has_timed_out and received_bytes and any(other.get_received_bytes() >= max(received_bytes, MIN_LINK_LIMIT_BYTES) for other in self._in_flight):
            self._last_start_time = time.monotonic()
            self._next_attempt_time = self._last_start_time + self._transport.attempt_timeout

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
        is_compared = self._dropped_count >= min(MAX_CONCURRENT_ATTEMPTS, len(self._transport.balancer.endpoints)) - 1
        if is_compared and self._leading in self._in_flight and now < self._stall_time:
            self._next_attempt_time = self._stall_time
            return
        is_presumed_dead = now - self._last_start_time >= FAILOVER_MULTIPLIER * self._hedge_delay
        self._next_attempt_time = now + self._hedge_delay
        if self._is_retry_due or is_presumed_dead or self._transport.hedging.try_acquire_hedge():
            if self._in_flight:
                multiplier = SITE_FAILOVER_MULTIPLIER if self._transport.balancer.has_farther_endpoint(endpoint) else FAILOVER_MULTIPLIER
                self._next_attempt_time = now + multiplier * self._hedge_delay
            self._is_retry_due, self._last_start_time = False, now
            self._attempt_counts[endpoint] += 1
            self._request.attempt_count += 1
            self._in_flight.append(Attempt(self._transport, endpoint, self._request))

    def _schedule_retry(self, source: Endpoint, failure: LedgerError) -> None:
        """Retries at once while other nodes are untried, and after a backoff if all have failed or the cluster is overloaded."""
        self._transport.record_failure(source, failure)
        endpoints = self._transport.balancer.endpoints
        if self._unsuitable.record_failure(source, failure, is_unsuitable(failure)):
            raise failure
        self._check_pinned_ledger()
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
        self._samples.pop(attempt, None)
        self._may_be_submitted |= attempt.may_be_submitted()
        return attempt

    def _cancel_attempts(self) -> None:
        while self._in_flight:
            self._release_attempt(self._in_flight[0]).cancel_exchange()
