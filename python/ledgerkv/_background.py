"""The attempts that no call awaits. They keep connections from being opened or closed when all clients hedge at once."""

import math
import random
import threading
import time
from collections import Counter

from ._attempt import Attempt, advance_attempts
from ._balancer import Endpoint
from ._transport import PROBE_REQUEST, Transport

# Below the idle timeout of nodes and common proxies.
MAX_STANDBY_IDLE_SECONDS = 30.0
CLOSE_POLL_SECONDS = 0.1


def _finish_draining(transport: Transport, attempt: Attempt, grace_end_time: float) -> None:
    while attempt.wait and not transport.closed.is_set():
        advance_attempts([attempt], time.monotonic() + CLOSE_POLL_SECONDS)
    if attempt.wait:
        attempt.cancel_exchange()
    elif attempt.failure and not attempt.is_final():
        transport.record_failure(attempt.endpoint, attempt.failure)
    elif time.monotonic() > grace_end_time:
        transport.balancer.penalize_endpoint(attempt.endpoint)
    attempt.endpoint.is_draining = False


def drain_attempt(transport: Transport, attempt: Attempt, grace_seconds: float) -> None:
    """Lets an attempt that lost complete. Its endpoint is avoided meanwhile, and penalized if it needs more than grace_seconds."""
    if transport.balancer.start_draining(attempt.endpoint):
        threading.Thread(target=_finish_draining, args=(transport, attempt, time.monotonic() + grace_seconds), name="ledgerkv-drain", daemon=True).start()
    else:
        attempt.cancel_exchange()


def _probe_endpoint(transport: Transport, endpoint: Endpoint) -> None:
    _finish_draining(transport, Attempt(transport, endpoint, PROBE_REQUEST), math.inf)


def maintain_standby(transport: Transport) -> None:
    """Keeps a connection open to the endpoint of the next hedge. Calls drive it, so a short-lived client opens none."""
    now, due_time, balancer = time.monotonic(), transport.next_standby_check, transport.balancer
    if due_time is not None and now < due_time:
        return
    transport.next_standby_check = now + random.uniform(0.5, 1.5)
    if due_time is None or not transport.hedging.is_enabled or (first := balancer.select_endpoint(Counter())) is None:
        return
    standby = balancer.select_endpoint(Counter(), [first])
    if standby and not balancer.has_connection(standby, now - MAX_STANDBY_IDLE_SECONDS) and balancer.start_draining(standby):
        threading.Thread(target=_probe_endpoint, args=(transport, standby), name="ledgerkv-standby", daemon=True).start()
