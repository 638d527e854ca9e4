"""Selects the principal of each write."""

from __future__ import annotations

import re
import threading
import time
import zlib

from ._errors import LedgerError, create_timeout_error
from ._model import RequestId

# Matches a node's answer to a Ledger-Principal header of another principal.
_ACTUAL_PRINCIPAL_PATTERN = re.compile(r'the credential belongs to principal "([!#-~]*)"')
_MAX_BOUND_CLIENT_IDS = 1 << 16


def parse_actual_principal(failure: LedgerError | None) -> str | None:
    """Returns the credential's principal if failure refuses a Ledger-Principal header."""
    match = _ACTUAL_PRINCIPAL_PATTERN.search(failure.message) if failure and failure.code == "unauthenticated" else None
    return match[1] if match else None


def _select_key(max_numbers: dict[str | int, int], client_id: str) -> str | int:
    """Returns client_id for the first _MAX_BOUND_CLIENT_IDS of them, and otherwise its hash, which bounds the size. A collision can only refuse a write."""
    return client_id if client_id in max_numbers or len(max_numbers) < _MAX_BOUND_CLIENT_IDS else zlib.crc32(client_id.encode()) & 0xFFFF


class PrincipalBindings:
    """Invariant: a request ID that may have been submitted under one name is never sent under another.

    The name therefore changes only while no write is active, and each former name keeps its request IDs.
    """

    def __init__(self) -> None:
        # False while the next write has to ask for the name.
        self.is_known = False
        self._changed = threading.Condition()
        self._name = ""
        # The highest request number that may have been submitted, for each result of _select_key.
        self._max_numbers: dict[str | int, int] = {}
        # The earlier values of those two. The first element that contains a request ID names its principal.
        self._former: list[tuple[str, dict[str | int, int]]] = []
        self._active_count = 0
        # It awaits the end of the active writes.
        self._next_name: str | None = None

    def set_name(self, name: str) -> None:
        """Makes name the principal of the request IDs that are not yet bound."""
        with self._changed:
            if not self._name:  # The writes so far had no name, so the first one inherits their IDs.
                self._name = name
            elif name and name != self._name:
                self._next_name = name
                self._apply_change()
            self.is_known = True

    def begin_write(self, request_id: RequestId, deadline: float) -> str:
        """Returns the name for request_id. The caller must then call end_write."""
        with self._changed:
            if not self._changed.wait_for(lambda: self._next_name is None, min(deadline - time.monotonic(), threading.TIMEOUT_MAX)):
                raise create_timeout_error(None)
            name = next((name for name, max_numbers in self._former if request_id.number <= max_numbers.get(_select_key(max_numbers, request_id.client_id), 0)), self._name)
            self._active_count += 1
            return name

    def end_write(self, request_id: RequestId, may_be_submitted: bool) -> None:
        """Binds request_id if may_be_submitted is set. That has no effect on an ID of a former name."""
        with self._changed:
            if may_be_submitted:
                key = _select_key(self._max_numbers, request_id.client_id)
                self._max_numbers[key] = max(self._max_numbers.get(key, 0), request_id.number)
            self._active_count -= 1
            self._apply_change()

    def _apply_change(self) -> None:
        if self._next_name is not None and self._active_count == 0:
            self._former.append((self._name, self._max_numbers))
            self._name, self._max_numbers, self._next_name = self._next_name, {}, None
            self._changed.notify_all()
