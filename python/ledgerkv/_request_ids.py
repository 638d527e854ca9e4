"""Assigns the request IDs of a client's own writes."""

from __future__ import annotations

import re
import secrets
import threading
import time

from ._cluster_clock import MAX_DATE_AGE_SECONDS, ClusterClock
from ._errors import LedgerError
from ._model import RequestId

RETAINED_OUTCOME_COUNT = 1024
MAX_NAME_BYTES = 128 - len(".12345678901234567890~t1234567890@12345678")
_DATE_PATTERN = re.compile(r"~t[0-9]{10}")


def get_ledger_tag(ledger_id: str) -> str:
    """Returns the text that a restored ledger requires in a client ID."""
    return "@" + ledger_id[:8]


def generate_client_id(name: str) -> str:
    """Appends 80 random bits, without which a restarted process could receive its predecessor's outcomes."""
    if len(name.encode()) > MAX_NAME_BYTES or _DATE_PATTERN.search(name):
        raise ValueError(f"client_name is {name!r:.128}, expected at most {MAX_NAME_BYTES} bytes and no date")
    return (name and name + ".") + secrets.token_hex(10)


class RequestIdAllocator:
    """Invariant: the numbers in flight span at most RETAINED_OUTCOME_COUNT, so no write evicts the outcome of one that is being retried."""

    def __init__(self, name: str, clock: ClusterClock) -> None:
        self._clock = clock
        self._base = generate_client_id(name)
        self._tag = ""
        self._date = int(time.time())
        self._next_number = 1
        self._in_flight: dict[int, None] = {}  # in ascending order
        self._released = threading.Condition()

    def acquire_id(self, deadline: float) -> RequestId:
        with self._released:
            if not self._released.wait_for(self._has_capacity, min(deadline - time.monotonic(), threading.TIMEOUT_MAX)):
                raise LedgerError("timeout", f"a write that is {RETAINED_OUTCOME_COUNT} requests older is still in flight", "not_submitted")
            number = self._next_number
            self._in_flight[number] = None
            self._next_number += 1
            return self.format_id(number)

    def format_id(self, number: int) -> RequestId:
        """Returns the ID with the current date, which lets the cluster forget it after 30 days. number must not have been sent."""
        with self._released:
            if abs((now := self._clock.get_time()) - self._date) > MAX_DATE_AGE_SECONDS:
                self._date = int(now)
            return RequestId(f"{self._base}~t{self._date:010d}{self._tag}", number)

    def release_id(self, request_id: RequestId) -> None:
        with self._released:
            del self._in_flight[request_id.number]
            self._released.notify_all()

    def add_tag(self, request_id: RequestId, ledger_id: str) -> RequestId | None:
        """Returns the replacement of an own ID without the tag. That ID was sent to this ledger only, where it never executes."""
        if not request_id.client_id.startswith(self._base) or not _DATE_PATTERN.fullmatch(request_id.client_id, len(self._base)):
            return None
        self._tag = get_ledger_tag(ledger_id)
        return RequestId(request_id.client_id + self._tag, request_id.number)

    def _has_capacity(self) -> bool:
        return self._next_number - next(iter(self._in_flight), self._next_number) < RETAINED_OUTCOME_COUNT
