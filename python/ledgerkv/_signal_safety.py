"""Synchronization that a signal handler can use. A handler interrupts the main thread, which may hold any lock."""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Callable, Iterator


class Flag:
    """Replaces threading.Event, whose set() takes a lock that wait() and clear() hold too."""

    def __init__(self) -> None:
        self._is_set = False
        # It is held while the flag is clear.
        self._gate = threading.Lock()
        self._gate.acquire()

    def is_set(self) -> bool:
        return self._is_set

    def set(self) -> None:
        self._is_set = True
        with contextlib.suppress(RuntimeError):  # The gate is already open.
            self._gate.release()

    def clear(self) -> None:
        self._is_set = False
        self._gate.acquire(blocking=False)

    def wait(self, timeout: float) -> bool:
        if not self._is_set and self._gate.acquire(timeout=max(timeout, 0)):
            self.set()  # That wakes the next thread.
        return self._is_set


class CleanupLock:
    """A mutex whose cleanup can be requested by a signal handler that has interrupted its holder."""

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._is_busy = False
        self._deferred_cleanup: Callable[[], None] | None = None

    @contextlib.contextmanager
    def hold_lock(self) -> Iterator[None]:
        with self._lock:
            if self._is_busy:
                raise RuntimeError("the call interrupts another one on the same thread; a signal handler may only call close()")
            try:
                self._is_busy = True
                yield
            finally:
                self._is_busy = False
                if cleanup := self._deferred_cleanup:
                    self._deferred_cleanup = None
                    self.run_cleanup(cleanup)

    def run_cleanup(self, cleanup: Callable[[], None]) -> None:
        """Runs cleanup under the lock. If this thread holds the lock already, cleanup runs when that critical section ends."""
        with self._lock:
            if self._is_busy:
                self._deferred_cleanup = cleanup
            else:
                with self.hold_lock():
                    cleanup()
