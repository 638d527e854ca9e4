"""The state that all calls of a client share."""

from __future__ import annotations

import json
import logging
import os
import random
import re
import ssl
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass

from ._balancer import Balancer, Endpoint
from ._cluster_clock import ClusterClock
from ._codec import DECODING_ERRORS, check_string, decode_failure, decode_json
from ._credentials import Credentials
from ._dial import dial_endpoint
from ._discovery import LEDGER_ID_PATTERN, MemberDiscovery
from ._errors import LedgerError, is_retryable, is_unsuitable
from ._hedging import HedgePolicy, LatencyClass
from ._http import Connection, ResponseHead
from ._model import GENESIS_ID, TransactionId
from ._signal_safety import Flag
from ._steps import run_steps
from ._succession import Succession
from ._trust import CHECK_INTERVAL_SECONDS, create_tls_context


@dataclass
class Request:
    """The content of every attempt of one call."""

    target: str
    latency_class: LatencyClass
    body: bytes | None = None
    content_type: str = "application/json"
    is_write: bool = False
    header_lines: str = ""
    """Further headers, each with its CRLF."""
    is_divisible: bool = False
    """Ends the call with the first attempt that the link may have failed to carry."""
    needs_sessions: bool = False
    """Is set if the body has a field that release 0.2.0 rejects."""
    method: str = "POST"
    """Applies only with a body. Without one, the request is a GET."""
    attempt_count: int = 0
    pinned_ledger_id: str | None = None
    """Ends the call with wrong_ledger, where it would continue in a successor of that ledger."""


# The mean time between two requests for a statement while the cluster fails.
LOOKUP_INTERVAL_SECONDS = 1.5
LOOKUP_TIMEOUT_SECONDS = 2.0
MAX_STATEMENT_LIST_BYTES = 1 << 20

_logger = logging.getLogger("ledgerkv")

STREAM_PATH = "/v1/transactions/stream"
PROBE_REQUEST = Request("/healthz", LatencyClass.LOCAL_READ)
# Its path is routed wherever writes are. A node answers it with 405, its ledger and its time.
FALLBACK_PROBE_REQUEST = Request("/v1/transactions", LatencyClass.LOCAL_READ)
WHOAMI_REQUEST = Request("/v1/whoami", LatencyClass.LINEARIZABLE_READ)


def describe_io_error(endpoint: Endpoint, error: OSError) -> LedgerError:
    return LedgerError("untrusted_certificate" if isinstance(error, ssl.SSLCertVerificationError) else "unavailable", f"{endpoint.url}: {error}")


def describe_response(endpoint: Endpoint, status: int, body: bytes) -> LedgerError:
    """Interprets an error response, which may come from a proxy."""
    try:
        return decode_json(body, decode_failure)
    except LedgerError:
        if status == 413:
            return LedgerError("too_large", f"{endpoint.url}: the request exceeds the body size limit of a proxy", "not_submitted")
        code = "overloaded" if status == 429 else "unavailable" if status == 408 or status >= 500 else "invalid_response"
        return LedgerError(code, f"{endpoint.url}: HTTP status {status} with body {body[:128]!r}")


def decode_stream_failure(body: bytes) -> LedgerError | None:
    """Returns a retryable failure if body, a response with status 200, lets a batch make no progress.

    A node without a majority gives such a response. The failure has no outcome, since later lines may have been submitted.
    """
    line, separator, _ = body.partition(b"\n")
    if not separator:
        return LedgerError("unavailable", "response has 0 result lines")
    try:
        failure = decode_json(line, decode_failure)
    except LedgerError:
        return None
    if failure.code == "invalid_request" and failure._part is None:
        return failure  # The node is too old for any line.
    return LedgerError(failure.code, failure.message) if is_retryable(failure) else None


class Transport:
    def __init__(self, credentials: Credentials, preferred_endpoint: str | None, attempt_timeout: float, min_hedge_delay: float | None, discover_members: bool) -> None:
        self.balancer = Balancer(credentials.endpoints, preferred_endpoint)
        if credentials.ledger_id is not None and not LEDGER_ID_PATTERN.fullmatch(credentials.ledger_id):
            raise ValueError(f"ledger_id is {credentials.ledger_id!r:.64}, expected the lowercase hexadecimal ledger_id of trust.json")
        if credentials.token is not None and not re.fullmatch(r"[!-~]+", credentials.token):
            raise ValueError("token is empty, or has a space, a control character or a character outside ASCII")
        for endpoint in self.balancer.endpoints:
            if credentials.token and endpoint.scheme == "http" and not endpoint.is_loopback():
                raise ValueError(f"endpoint {endpoint.url} would receive the token unencrypted; use https")
        schemes = {endpoint.scheme for endpoint in self.balancer.endpoints}
        self._tls_context = credentials.tls_context or (create_tls_context() if "https" in schemes else None)
        # A caller's own context is never replaced.
        self._authority = credentials._authority if credentials._authority and credentials._authority.initial_context is self._tls_context else None
        self.attempt_timeout = attempt_timeout
        self.hedging = HedgePolicy(min_hedge_delay)
        self.clock = ClusterClock()
        self.closed = Flag()
        self.last_call_time = 0.0
        self.next_standby_check: float | None = None
        self._authorization = f"Authorization: Bearer {check_string('token', credentials.token)}\r\n" if credentials.token else ""
        self._process_id = os.getpid()
        self._lock = threading.Lock()
        # None until the credentials or a response name the ledger. Then only a succession changes it.
        self.ledger_id = credentials.ledger_id and check_string("ledger_id", credentials.ledger_id)
        self.has_asked_for_ledger_id = False
        # The highest committed ID of any response or event.
        self.session_token = GENESIS_ID
        # None until the first write under a chosen client ID, and then constant.
        self.principal_name: str | None = None
        self.on_succession: Callable[[Succession], object] | None = None
        # Admits one request for a statement in the background.
        self._lookup_lock = threading.Lock()
        self._next_lookup_time = 0.0
        self.discovery: MemberDiscovery | None = None
        # Without TLS, nothing authenticates an address for the token.
        if discover_members and (schemes == {"https"} or schemes == {"http"} and not credentials.token):
            self.discovery = MemberDiscovery(self.balancer, credentials)
            self.ledger_id = self.discovery.load_members() or self.ledger_id

    def get_tls_context(self, max_age_seconds: float = 0.0) -> ssl.SSLContext | None:
        return self._authority.get_context(max_age_seconds) if self._authority else self._tls_context

    def is_trusted(self, connection: Connection) -> bool:
        """Reports False once the CAs have changed since the handshake, or the server's certificate has expired."""
        link = connection.socket
        return not isinstance(link, ssl.SSLSocket) or link.context is self.get_tls_context(CHECK_INTERVAL_SECONDS) and time.time() <= connection.certificate_expiry_time

    def is_single_node(self, endpoint: Endpoint) -> bool:
        return self.discovery is not None and self.discovery.is_single_node(endpoint)

    def check_usable(self) -> None:
        if os.getpid() != self._process_id:
            raise RuntimeError("the client was created before a fork, and would share its request IDs and connections; create one in each process")
        if self.closed.is_set():
            raise LedgerError("closed", "the client is closed")

    def close_transport(self) -> None:
        self.closed.set()
        self.balancer.close_connections()
        if self.discovery:
            self.discovery.wait_for_save()

    def record_principal(self, name: str) -> None:
        with self._lock:
            if self.principal_name is None:
                self.principal_name = name

    def encode_request(self, endpoint: Endpoint, request: Request, ledger_id: str | None) -> bytes:
        head = f"{'GET' if request.body is None else request.method} {request.target} HTTP/1.1\r\nHost: {endpoint.address}\r\n"
        head += f"{self._authorization}Ledger-Id: {ledger_id or '*'}\r\n{request.header_lines}"
        if self.discovery:
            head += f"Ledger-Members: {endpoint.members_tag}\r\n"
        if request.body is not None:
            head += f"Content-Type: {request.content_type}\r\nContent-Length: {len(request.body)}\r\n"
        return head.encode() + b"\r\n" + (request.body or b"")

    def advance_session_token(self, committed_id: TransactionId) -> None:
        with self._lock:
            self.session_token = max(self.session_token, committed_id)

    def accept_response(self, source: Endpoint, ledger_id: str | None, committed_id: TransactionId | None = None) -> None:
        """Raises wrong_ledger unless ledger_id, which sent a response or an event, is the client's ledger. Otherwise later session reads include committed_id."""
        if ledger_id and ledger_id != self.ledger_id:
            raise LedgerError("wrong_ledger", f"{source.url} serves ledger {ledger_id!r:.64}, expected {self.ledger_id!r}")
        if committed_id:
            self.advance_session_token(committed_id)

    def accept_failure(self, failure: LedgerError) -> None:
        """Takes an error of the client's ledger. A node without read_at in a refusal names only the IDs of its failures."""
        for committed_id in filter(None, (failure.read_at, failure._committed_id, *(check.transaction_id for check in failure.failures))):
            self.advance_session_token(committed_id)

    def record_response(self, source: Endpoint, head: ResponseHead, sent_ledger_id: str | None) -> None:
        """Binds the client to the first ledger that a response names, rejects any other, and takes the members."""
        # A node answers only for the ledger that a request names. The client may have left that since.
        if actual := head.headers.get("ledger-id") or sent_ledger_id:
            with self._lock:
                if self.ledger_id is None and LEDGER_ID_PATTERN.fullmatch(actual):
                    self.ledger_id = actual
            self.accept_response(source, actual)
        if head.status < 500:
            self.clock.record_response(head.headers.get("date", ""))
        if head.status == 200:
            source.has_failed = False
        if self.discovery and actual and (header := head.headers.get("ledger-members")):
            self.discovery.record_announcement(actual, head.headers.get("ledger-succession", ""))
            self.discovery.apply_advertisement(source, actual, header)

    def record_failure(self, source: Endpoint, failure: LedgerError) -> None:
        """Moves later attempts away from source. An overload concerns the whole cluster, and suspends hedging instead."""
        if failure.code == "overloaded":
            self.hedging.record_overload()
            return
        self.balancer.penalize_endpoint(source)
        if self.discovery:
            self.discovery.record_failure(source)
            self._start_lookup(self.discovery.select_lookup_source(source, is_unsuitable(failure)))

    def record_silence(self, source: Endpoint) -> None:
        """Asks the standby for a statement, because a call has had no answer from source."""
        if self.discovery:
            self._start_lookup(self.discovery.select_lookup_source(source, is_foreign=False, is_silent=True))

    def may_have_successor(self, ledger_id: str | None, source: Endpoint) -> bool:
        """Is for a call that would end, because every endpoint is foreign to ledger_id. It first asks source for a statement.

        Another ledger at the old addresses may know none, so it asks the standby too.
        """
        if self.discovery and ledger_id == self.ledger_id and (target := self.discovery.select_lookup_source(source, is_foreign=True)):
            if self._follow_statements(target):
                return True
            for standby in self.discovery.select_standby_endpoints():
                if ledger_id == self.ledger_id:
                    self._follow_statements(standby)
        return ledger_id is not None and ledger_id != self.ledger_id

    def _start_lookup(self, target: Endpoint | None) -> None:
        def look_up(target: Endpoint) -> None:
            try:
                self._follow_statements(target)
            finally:
                self._lookup_lock.release()

        if target and time.monotonic() >= self._next_lookup_time and self._lookup_lock.acquire(blocking=False):
            self._next_lookup_time = time.monotonic() + LOOKUP_INTERVAL_SECONDS * random.uniform(0.5, 1.5)
            threading.Thread(target=look_up, args=(target,), name="ledgerkv-succession", daemon=True).start()

    def _follow_statements(self, target: Endpoint) -> bool:
        """Sends no credential, and trusts only the signatures in the answer. Reports whether the node was too busy to give one."""
        try:
            connection = run_steps(dial_endpoint(target, self.get_tls_context()), LOOKUP_TIMEOUT_SECONDS)
            with connection.socket:
                head = run_steps(connection.send_request(f"GET /v1/succession HTTP/1.1\r\nHost: {target.address}\r\nLedger-Id: *\r\n\r\n".encode()), LOOKUP_TIMEOUT_SECONDS)
                if head.status != 200:
                    return head.status in (429, 503)
                statements = list(json.loads(run_steps(connection.read_body(MAX_STATEMENT_LIST_BYTES), LOOKUP_TIMEOUT_SECONDS))["statements"])
        except (OSError, LedgerError, *DECODING_ERRORS) as error:
            return isinstance(error, TimeoutError)
        for signed in statements:
            if self.discovery and self.ledger_id and (adopted := self.discovery.adopt_successor(signed, target.url, head.headers.get("ledger-id", ""), self.ledger_id, self._set_ledger_id)):
                _logger.warning("following ledger %s, which keeps its predecessor through %s", adopted.successor_id, adopted.last_kept_transaction_id)
                if self.on_succession:
                    self.on_succession(adopted)
        return False

    def _set_ledger_id(self, ledger_id: str) -> None:
        self.ledger_id = ledger_id
