"""Decides when an unanswered request is also sent to another node. The rules are those of the Go client."""

from __future__ import annotations

import enum
import math
import random
import threading
import time
from collections import deque

SAMPLE_COUNT = 9
MEDIAN_MULTIPLIER = 3
LATEST_MULTIPLIER = 2
# Multiples of the minimum delay.
MAX_RAISE_MULTIPLIER = 10
INITIAL_MULTIPLIER = 5
BULK_MULTIPLIER = 20
# A call earns one token, which limits sustained hedging to a fifth of the calls.
HEDGE_COST_TOKENS = 5
BURST_HEDGE_COUNT = 10
OVERLOAD_SECONDS = 1.0
# Up to this size, a timeout is not attributed to the link.
MIN_LINK_LIMIT_BYTES = 4 << 10
MAX_LINK_LIMIT_BYTES = 1 << 20
# Three copies of a request of twice the size still fit the attempt timeout if one needed an eighth of it.
LINK_MARGIN_DIVISOR = 8


class LatencyClass(enum.Enum):
    WRITE = enum.auto()
    LINEARIZABLE_READ = enum.auto()
    LOCAL_READ = enum.auto()
    BULK = enum.auto()


class _LatencyEstimator:
    def __init__(self, min_delay: float) -> None:
        self._min_delay = min_delay
        self._samples: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self.hedge_delay = INITIAL_MULTIPLIER * min_delay

    def add_sample(self, latency: float) -> None:
        """The median ignores an election. A slow call shows that no node was faster, so it raises the next delay."""
        self._samples.append(latency)
        median = sorted(self._samples)[(len(self._samples) - 1) // 2]
        raised_delay = min(LATEST_MULTIPLIER * latency, MAX_RAISE_MULTIPLIER * self._min_delay)
        self.hedge_delay = max(self._min_delay, raised_delay, MEDIAN_MULTIPLIER * median)


class HedgePolicy:
    def __init__(self, min_delay: float | None) -> None:
        self.is_enabled = min_delay is not None
        self._estimators = {kind: _LatencyEstimator((min_delay or math.inf) * (BULK_MULTIPLIER if kind is LatencyClass.BULK else 1)) for kind in LatencyClass}
        self._lock = threading.Lock()
        self._token_count = BURST_HEDGE_COUNT * HEDGE_COST_TOKENS
        self._call_count = 0
        self._overloaded_until = 0.0
        self.link = LinkLimit()

    def begin_call(self, latency_class: LatencyClass) -> float:
        """Returns the hedge delay in seconds."""
        with self._lock:
            self._call_count += 1
            if self._token_count < (BURST_HEDGE_COUNT + self._call_count) * HEDGE_COST_TOKENS:
                self._token_count += 1
            return self._estimators[latency_class].hedge_delay

    def end_call(self, latency_class: LatencyClass, latency: float | None) -> None:
        with self._lock:
            self._call_count -= 1
            if latency is not None:
                self._estimators[latency_class].add_sample(latency)

    def record_overload(self) -> None:
        self._overloaded_until = time.monotonic() + OVERLOAD_SECONDS

    def try_acquire_hedge(self) -> bool:
        with self._lock:
            if self._token_count < HEDGE_COST_TOKENS or time.monotonic() < self._overloaded_until:
                return False
            self._token_count -= HEDGE_COST_TOKENS
            return True


def select_slow_link_hedge_delay(call_timeout: float, attempt_timeout: float) -> float:
    """Returns the hedge delay of a request above the link limit. It fails over after attempt_timeout, unless call_timeout leaves no time for that.

    An early hedge then starves a shared link, and a late one cannot replace a slow node. The client
    cannot distinguish the two, so the delay is random: repeated calls succeed in either case.
    """
    return math.inf if call_timeout / 2 >= attempt_timeout else random.uniform(0, call_timeout)


class LinkLimit:
    """The size above which a request is hedged late or never and a batch is divided.

    A client cannot see how much of a request has arrived, and copies share its link. So the limit
    falls to the minimum when a larger request times out, and doubles with each fast response.
    """

    def __init__(self) -> None:
        self.size_bytes = math.inf

    def record_timeout(self) -> None:
        self.size_bytes = MIN_LINK_LIMIT_BYTES

    def record_response(self, request_bytes: int, latency: float, attempt_timeout: float) -> None:
        if 2 * request_bytes > self.size_bytes and latency <= attempt_timeout / LINK_MARGIN_DIVISOR:
            self.size_bytes = 2 * request_bytes if 2 * request_bytes <= MAX_LINK_LIMIT_BYTES else math.inf
