"""Non-blocking I/O as generators, so that one thread can wait for several attempts and hand any of them to another."""

import selectors
import socket
import time
from collections.abc import Generator, Iterable
from typing import NamedTuple, TypeAlias, TypeVar, cast

T = TypeVar("T")


class Wait(NamedTuple):
    socket: socket.socket
    events: int


Steps: TypeAlias = Generator[Wait, None, T]

# Unlike epoll, poll needs no descriptor and no system call per registration.
_Selector: type[selectors.BaseSelector] = getattr(selectors, "PollSelector", selectors.SelectSelector)


def wait_for_sockets(waits: Iterable[Wait], deadline: float) -> list[Wait]:
    """Returns those of waits that are ready, or none at the monotonic time deadline."""
    with _Selector() as selector:
        for wait in waits:
            selector.register(wait.socket.fileno(), wait.events, wait)
        timeout = max(deadline - time.monotonic(), 0)
        if not selector.get_map():
            time.sleep(timeout)
            return []
        return [key.data for key, _ in selector.select(timeout)]


def run_steps(steps: Steps[T], silence_timeout: float) -> T:
    """Blocks until steps returns, or raises TimeoutError if one of its waits takes silence_timeout seconds."""
    try:
        while wait_for_sockets([next(steps)], time.monotonic() + silence_timeout):
            pass
    except StopIteration as completion:
        return cast(T, completion.value)
    finally:
        steps.close()
    raise TimeoutError(f"no response for {silence_timeout} s")
