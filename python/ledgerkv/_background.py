"""The attempts that no call awaits. They keep connections from being opened or closed when all clients hedge at once."""

import math
import random
import threading
import time

from ._attempt import Attempt, advance_attempts
from ._balancer import NEAR_ROUND_TRIP_SECONDS, Endpoint
from ._transport import PROBE_REQUEST, Transport

# Below the idle timeout of nodes and common proxies.
MAX_STANDBY_IDLE_SECONDS = 30.0
CLOSE_POLL_SECONDS = 0.1
# The first probe includes the handshakes, and a busy process delays some.
MAX_PROBE_COUNT = 3


def _complete_attempt(transport: Transport, attempt: Attempt) -> bool:
    """Reports whether attempt has a final response, and otherwise records its failure."""
    while attempt.wait and not transport.closed.is_set():
        advance_attempts([attempt], time.monotonic() + CLOSE_POLL_SECONDS)
    if attempt.wait:
        attempt.cancel_exchange()
    elif attempt.failure and not attempt.is_final():
        transport.record_failure(attempt.endpoint, attempt.failure)
        attempt.endpoint.is_silent |= attempt.has_timed_out
    return attempt.is_final()


def _finish_draining(transport: Transport, attempt: Attempt, grace_end_time: float) -> None:
    if _complete_attempt(transport, attempt) and time.monotonic() > grace_end_time:
        transport.balancer.penalize_endpoint(attempt.endpoint)
    attempt.endpoint.is_draining = False


def drain_attempt(transport: Transport, attempt: Attempt, grace_seconds: float) -> None:
    """Lets an attempt that lost complete. Its endpoint is avoided meanwhile, and penalized if it needs more than grace_seconds."""
    if transport.balancer.start_draining(attempt.endpoint):
        threading.Thread(target=_finish_draining, args=(transport, attempt, time.monotonic() + grace_seconds), name="ledgerkv-drain", daemon=True).start()
    else:
        attempt.cancel_exchange()


def _probe_endpoint(transport: Transport, endpoint: Endpoint) -> None:
    balancer, round_trip_seconds = transport.balancer, math.inf
    try:
        for _ in range(MAX_PROBE_COUNT):
            probe = Attempt(transport, endpoint, PROBE_REQUEST)
            if not _complete_attempt(transport, probe):
                return
            if (round_trip_seconds := min(round_trip_seconds, time.monotonic() - probe.start_time)) < NEAR_ROUND_TRIP_SECONDS:
                break
        balancer.record_round_trip(endpoint, round_trip_seconds)
        # The balancer keeps the latest connections, which would displace that of the standby.
        while endpoint not in balancer.select_first_and_standby() and (connection := balancer.take_connection(endpoint)):
            connection.socket.close()
    finally:
        endpoint.is_probing = False


def maintain_standby(transport: Transport) -> None:
    """Keeps a connection open to the endpoint of the next hedge, and starts the other probes. Calls drive it, so a short-lived client opens none."""
    now, due_time, balancer = time.monotonic(), transport.next_standby_check, transport.balancer
    if due_time is not None and now < due_time:
        return
    transport.next_standby_check = now + random.uniform(0.5, 1.5)
    if due_time is None or not transport.hedging.is_enabled:
        return
    targets, (_, standby) = balancer.list_due_probes(now), balancer.select_first_and_standby()
    if standby and not balancer.has_connection(standby, now - MAX_STANDBY_IDLE_SECONDS):
        targets.append(standby)
    for endpoint in filter(balancer.start_probing, targets):
        threading.Thread(target=_probe_endpoint, args=(transport, endpoint), name="ledgerkv-probe", daemon=True).start()
