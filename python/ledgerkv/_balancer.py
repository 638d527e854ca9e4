"""Selects the endpoint of each attempt, and holds the idle connections."""

from __future__ import annotations

import ipaddress
import math
import random
import re
import ssl
import threading
import time
from collections import Counter
from collections.abc import Collection, Sequence
from enum import IntEnum

from ._http import Connection
from ._signal_safety import CleanupLock

MIN_PENALTY_SECONDS = 2.0
MAX_PENALTY_SECONDS = 16.0
# Every idle connection closes after this time, except the newest to each of RETAINED_ENDPOINT_COUNT endpoints.
SPARE_IDLE_SECONDS = 0.5
RETAINED_ENDPOINT_COUNT = 3
# An endpoint with a shorter round trip is in the client's site.
NEAR_ROUND_TRIP_SECONDS = 0.002
# Besides the two endpoints in use, one is measured per interval, and none again within the lifetime.
SURVEY_INTERVAL_SECONDS = 5.0
MEASUREMENT_LIFETIME_SECONDS = 600.0

_URL_PATTERN = re.compile(r"(https?)://(?:((?:[\w-]{1,63}\.)*[\w-]{1,63}\.?)|\[([0-9a-f:.]+)\])(?::([0-9]{1,5}))?/?", re.ASCII)


def compute_backoff(initial_seconds: float, max_seconds: float, retry_count: int) -> float:
    return min(initial_seconds * (1 << min(retry_count, 16)), max_seconds) * random.uniform(0.5, 1)


class Distance(IntEnum):
    """NEAR includes the preferred endpoint and the unmeasured ones. NEAREST is within twice the shortest round trip, for a client in a site without nodes."""

    NEAR = 0
    NEAREST = 1
    FAR = 2


class Endpoint:
    """One node's client port."""

    def __init__(self, url: str, required_ledger_id: str | None = None) -> None:
        match = _URL_PATTERN.fullmatch(url.strip().lower())
        if match is None or not 0 < int(match[4] or 1) < 1 << 16:
            raise ValueError(f"endpoint {url!r:.128} is not of the form http://HOST:PORT or https://HOST:PORT")
        self.scheme: str = match[1]
        self.host: str = match[2] or match[3]
        # An absolute name keeps its dot for the resolver. TLS and certificates use the name without it.
        self.server_name = self.host.removesuffix(".")
        self.port = int(match[4] or (443 if self.scheme == "https" else 80))
        self.address = f"{self.host if match[2] else f'[{self.host}]'}:{self.port}"
        self.url = f"{self.scheme}://{self.address}"
        # A discovered endpoint must present the certificate of a node of this ledger.
        self.required_ledger_id = required_ledger_id
        # The URIs in the certificates of removed nodes.
        self.refused_uris: frozenset[str] = frozenset()
        self.members_tag = "0"
        self.has_failed = False
        # It changes when a probe gets a 5xx status, as from a proxy that does not route its path.
        self.uses_fallback_probe = False
        # The IP address and port of the latest dial, and those after which the next dial starts.
        self.last_address: tuple[str, int] | None = None
        self.failed_address: tuple[str, int] | None = None
        self.tls_session: tuple[ssl.SSLContext, ssl.SSLSession | None, float] | None = None
        # Guarded by the lock of the balancer.
        self.attempt_count = 0
        self.failure_count = 0
        self.penalized_until = 0.0
        self.is_draining = False
        # It is set from an attempt without a response until a probe has one, so that no call waits to test the endpoint.
        self.is_silent = False
        self.is_probing = False
        self.probe_time = -math.inf
        self.round_trip_seconds = 0.0
        self.distance = Distance.NEAR

    def record_failed_address(self, address: tuple[str, int] | None) -> None:
        """Ignores an earlier connection to an address that the dials have already left."""
        if self.failed_address is None or address == self.last_address:
            self.failed_address = address

    def is_loopback(self) -> bool:
        try:
            return ipaddress.ip_address(self.host).is_loopback
        except ValueError:
            return self.host == "localhost"


class Balancer:
    """Every client has its own random order of endpoints, so a failed node's clients spread over the others."""

    def __init__(self, urls: Sequence[str], preferred_url: str | None) -> None:
        if isinstance(urls, str) or not urls:
            raise ValueError(f"endpoints is {urls!r:.128}, expected a list of at least one URL")
        by_url = {endpoint.url: endpoint for endpoint in map(Endpoint, urls)}
        self._preferred = by_url.get(Endpoint(preferred_url).url) if preferred_url else None
        if preferred_url and self._preferred is None:
            raise ValueError(f"preferred_endpoint {preferred_url!r:.128} is not in endpoints")
        # The list is replaced, and never modified.
        self.endpoints = sorted(by_url.values(), key=lambda endpoint: (endpoint is not self._preferred, random.random()))
        self._lock = CleanupLock()
        self._idle: list[tuple[Endpoint, Connection, float]] = []  # most recently used last
        self._is_closed = False
        self._next_survey_time: float | None = None
        self._spare_timer: threading.Timer | None = None

    def select_endpoint(self, attempt_counts: Counter[Endpoint], excluded: Collection[Endpoint] = ()) -> Endpoint | None:
        """Prefers, in order: fewest attempts by this call, not draining or silent, earliest end of a penalty, distance, fewest attempts in flight."""
        now = time.monotonic()
        candidates = [endpoint for endpoint in self.endpoints if endpoint not in excluded]
        if not candidates:
            return None
        return min(candidates, key=lambda endpoint: (
            attempt_counts.get(endpoint, 0), endpoint.is_draining or endpoint.is_silent, max(endpoint.penalized_until, now), endpoint.distance, endpoint.attempt_count,
        ))

    def select_first_and_standby(self) -> tuple[Endpoint | None, Endpoint | None]:
        """Returns the endpoints of a new call and of its hedge."""
        first = self.select_endpoint(Counter())
        return first, self.select_endpoint(Counter(), [first] if first else [])

    def record_round_trip(self, endpoint: Endpoint, round_trip_seconds: float) -> None:
        """Takes the result of a probe, and ranks all endpoints anew."""
        with self._lock.hold_lock():
            endpoint.round_trip_seconds, endpoint.is_silent = round_trip_seconds, False
            min_seconds = min(other.round_trip_seconds or round_trip_seconds for other in self.endpoints)
            for other in self.endpoints:
                if other.round_trip_seconds < NEAR_ROUND_TRIP_SECONDS or other is self._preferred:
                    other.distance = Distance.NEAR
                else:
                    other.distance = Distance.NEAREST if other.round_trip_seconds <= 2 * min_seconds else Distance.FAR

    def has_farther_endpoint(self, endpoint: Endpoint) -> bool:
        return endpoint.distance != Distance.FAR and any(other.distance == Distance.FAR for other in self.endpoints)

    def list_due_probes(self, now: float) -> list[Endpoint]:
        """Returns the silent endpoints whose penalty has ended, and those whose measurement is due."""
        first, targets = self.select_endpoint(Counter()), []
        survey_time = self._next_survey_time or now + SURVEY_INTERVAL_SECONDS
        for endpoint in [endpoint for endpoint in self.endpoints if now >= endpoint.penalized_until]:
            is_outdated = endpoint is not self._preferred and now - endpoint.probe_time >= MEASUREMENT_LIFETIME_SECONDS and len(self.endpoints) > 1
            if endpoint.is_silent or is_outdated and endpoint is first:
                targets.append(endpoint)
            elif is_outdated and now >= survey_time:
                targets.append(endpoint)
                survey_time = now + SURVEY_INTERVAL_SECONDS
        self._next_survey_time = survey_time
        return targets

    def start_probing(self, endpoint: Endpoint) -> bool:
        """Reports False if a probe of endpoint is in progress."""
        with self._lock.hold_lock():
            was_probing, endpoint.is_probing, endpoint.probe_time = endpoint.is_probing, True, time.monotonic()
            return not was_probing

    def count_attempts(self, endpoint: Endpoint, change: int) -> None:
        with self._lock.hold_lock():
            endpoint.attempt_count += change

    def start_draining(self, endpoint: Endpoint) -> bool:
        """Reports False if endpoint already has an attempt that no call awaits."""
        with self._lock.hold_lock():
            was_draining, endpoint.is_draining = endpoint.is_draining, True
            return not was_draining

    def penalize_endpoint(self, endpoint: Endpoint) -> None:
        """Makes endpoint a last choice for an interval, which doubles if it fails again soon afterwards."""
        now = time.monotonic()
        with self._lock.hold_lock():
            if now > endpoint.penalized_until + MIN_PENALTY_SECONDS:
                endpoint.failure_count = 0
            if now >= endpoint.penalized_until:
                endpoint.penalized_until = now + compute_backoff(MIN_PENALTY_SECONDS, MAX_PENALTY_SECONDS, endpoint.failure_count)
                endpoint.failure_count += 1

    def replace_endpoints(self, endpoints: Sequence[Endpoint], shuffles_added: bool) -> None:
        """Keeps the order of those that remain. With shuffles_added, a new member can come first, and so takes its share of the clients."""
        ordered = [endpoint for endpoint in self.endpoints if endpoint in endpoints]
        min_index = int(self._preferred in ordered) if shuffles_added else len(ordered)
        for endpoint in endpoints:
            if endpoint not in ordered:
                ordered.insert(random.randint(min_index, len(ordered)), endpoint)
        self.endpoints = ordered

    def take_connection(self, endpoint: Endpoint) -> Connection | None:
        with self._lock.hold_lock():
            for index in reversed(range(len(self._idle))):
                if self._idle[index][0] is endpoint:
                    connection = self._idle.pop(index)[1]
                    if connection.certificate_uris.isdisjoint(endpoint.refused_uris):
                        return connection
                    connection.socket.close()
        return None

    def has_connection(self, endpoint: Endpoint, min_used_time: float) -> bool:
        with self._lock.hold_lock():
            return any(owner is endpoint and used_time > min_used_time for owner, _, used_time in self._idle)

    def put_connection(self, endpoint: Endpoint, connection: Connection) -> None:
        with self._lock.hold_lock():
            self._idle.append((endpoint, connection, time.monotonic()))
            self._close_spare_connections()

    def _close_spare_connections(self) -> None:
        """Also closes the connections to former members. The caller holds the lock."""
        now, candidates, self._idle = time.monotonic(), self._idle, []
        retained: set[Endpoint] = set()
        has_spare = False
        for owner, idle, used_time in reversed(candidates):
            is_retained = owner not in retained and len(retained) < RETAINED_ENDPOINT_COUNT
            if not self._is_closed and owner in self.endpoints and (is_retained or now - used_time < SPARE_IDLE_SECONDS):
                retained.add(owner)
                self._idle.append((owner, idle, used_time))
                has_spare |= not is_retained
            else:
                idle.socket.close()
        self._idle.reverse()
        if has_spare and self._spare_timer is None:
            self._spare_timer = threading.Timer(SPARE_IDLE_SECONDS, self._handle_spare_timer)
            self._spare_timer.daemon = True
            self._spare_timer.start()

    def _handle_spare_timer(self) -> None:
        with self._lock.hold_lock():
            self._spare_timer = None
            self._close_spare_connections()

    def close_connections(self) -> None:
        self._lock.run_cleanup(self._close_all_connections)

    def _close_all_connections(self) -> None:
        self._is_closed = True
        if self._spare_timer:
            self._spare_timer.cancel()
        while self._idle:
            self._idle.pop()[1].socket.close()
