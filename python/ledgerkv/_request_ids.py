"""Assigns the request IDs of a client's own writes."""

from __future__ import annotations

import hashlib
import re
import secrets
import threading
import time

from ._cluster_clock import MAX_DATE_AGE_SECONDS, ClusterClock
from ._codec import JsonObject
from ._errors import LedgerError
from ._model import RequestId

RETAINED_OUTCOME_COUNT = 1024
_SESSION_SUFFIX_BYTES = len("~s") + 32
MAX_NAME_BYTES = 128 - len("~t1234567890") - _SESSION_SUFFIX_BYTES
_DATE_PATTERN = re.compile(r"~t[0-9]{10}")


def generate_session() -> str:
    return secrets.token_hex(16)


def create_request_id(label: str, session: str, number: int) -> RequestId:
    """The client ID is the public one, which the ledger shows."""
    return RequestId(f"{label}~s{hashlib.sha256(session.encode()).hexdigest()[:32]}", number, session)


def encode_request_id(request_id: RequestId) -> JsonObject:
    if not request_id.session:
        return {"client_id": request_id.client_id, "request_number": request_id.number}
    label = request_id.client_id[:-_SESSION_SUFFIX_BYTES]
    if create_request_id(label, request_id.session, request_id.number) != request_id:
        raise ValueError(f"request_id.client_id is {request_id.client_id!r}, which does not belong to request_id.session")
    return {**({"client_id": label} if label else {}), "session": request_id.session, "request_number": request_id.number}


class RequestIdAllocator:
    """Invariant: the numbers in flight span at most RETAINED_OUTCOME_COUNT, so no write evicts the outcome of one that is being retried."""

    def __init__(self, name: str, clock: ClusterClock) -> None:
        if len(name.encode()) > MAX_NAME_BYTES or _DATE_PATTERN.search(name):
            raise ValueError(f"client_name is {name!r:.128}, expected at most {MAX_NAME_BYTES} bytes and no date")
        self._clock = clock
        self._name = name
        self._session = generate_session()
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
            return create_request_id(f"{self._name}~t{self._date:010d}", self._session, number)

    def release_id(self, request_id: RequestId) -> None:
        with self._released:
            del self._in_flight[request_id.number]
            self._released.notify_all()

    def _has_capacity(self) -> bool:
        return self._next_number - next(iter(self._in_flight), self._next_number) < RETAINED_OUTCOME_COUNT
