"""One transmission of a request to one endpoint."""

from __future__ import annotations

import ssl
import time
from collections.abc import Sequence

from ._balancer import Endpoint
from ._dial import dial_endpoint
from ._errors import LedgerError, OldNodeError, is_retryable
from ._http import Connection
from ._steps import Steps, Wait, wait_for_sockets
from ._transport import FALLBACK_PROBE_REQUEST, PROBE_REQUEST, STREAM_PATH, Request, Transport, decode_stream_failure, describe_io_error, describe_response


class Attempt:
    """Starts when it is created. One thread at a time advances it."""

    def __init__(self, transport: Transport, endpoint: Endpoint, request: Request) -> None:
        self.endpoint = endpoint
        self.start_time = time.monotonic()
        self.deadline = self.start_time + transport.attempt_timeout
        self.body = b""
        self.failure: LedgerError | None = None
        # It is set once any byte of the request may have left this process.
        self._connection: Connection | None = None
        self.has_timed_out = False
        self.has_stream_response = False
        # The socket has been ready since the call's last comparison, perhaps with only a part of a TLS record.
        self.has_socket_activity = False
        self._steps = self._exchange_messages(transport, request)
        # None once the attempt is complete.
        self.wait: Wait | None = None
        self.advance_exchange()

    def is_final(self) -> bool:
        return self.wait is None and (self.failure is None or not is_retryable(self.failure))

    def was_sent(self) -> bool:
        return self._connection is not None

    def may_be_submitted(self) -> bool:
        return self.was_sent() and (self.failure is None or self.failure.outcome != "not_submitted")

    def get_received_bytes(self) -> int:
        return self._connection.received_bytes if self._connection else 0

    def advance_exchange(self) -> None:
        self.wait = next(self._steps, None)

    def rotate_addresses(self) -> None:
        if self._connection:
            self.endpoint.record_failed_address(self._connection.peer_address)

    def cancel_exchange(self) -> None:
        if self.wait and (self.has_timed_out or not self.get_received_bytes()):  # A paused node accepts connections.
            self.rotate_addresses()
        self._steps.close()
        elapsed_seconds = time.monotonic() - self.start_time
        self.wait, self.failure = None, LedgerError("unavailable", f"{self.endpoint.url}: no response after {elapsed_seconds:.3f} s")

    def _exchange_messages(self, transport: Transport, request: Request) -> Steps[None]:
        endpoint, balancer = self.endpoint, transport.balancer
        is_probe = request is PROBE_REQUEST
        if is_probe and endpoint.uses_fallback_probe:
            request = FALLBACK_PROBE_REQUEST
        balancer.count_attempts(endpoint, 1)
        connection, is_reused, is_reusable = balancer.take_connection(endpoint), False, False
        try:
            while connection and not transport.is_trusted(connection):
                connection.socket.close()
                connection = balancer.take_connection(endpoint)
            is_reused = connection is not None
            connection = connection or (yield from dial_endpoint(endpoint, transport.get_tls_context()))
            self._connection = connection
            ledger_id = request.pinned_ledger_id or transport.ledger_id
            head = yield from connection.send_request(transport.encode_request(endpoint, request, ledger_id))
            if is_probe and head.status >= 500:
                endpoint.uses_fallback_probe = request is PROBE_REQUEST
            if head.status == 421:
                self.rotate_addresses()
            transport.record_response(endpoint, head, ledger_id)
            self.body = yield from connection.read_body()
            # TLS 1.3 sends the ticket after the handshake.
            if connection.response_count == 1 and isinstance(connection.socket, ssl.SSLSocket):
                endpoint.tls_session = (connection.socket.context, connection.socket.session, connection.certificate_expiry_time)
            # A new connection can present another certificate, or reach another node.
            is_reusable = connection.is_reusable() and head.status not in (401, 421)
            if head.status != 200:
                self.failure = describe_response(endpoint, head.status, self.body)
                transport.accept_failure(self.failure)
            elif request.target == STREAM_PATH:
                self.failure, self.has_stream_response = decode_stream_failure(self.body), True
            # Only release 0.2.0 and its predecessors omit the part. They reject every line of a stream too.
            lacks_feature = request.needs_sessions or not request.is_write and self.failure and "unknown query parameter" in self.failure.message
            if lacks_feature and self.failure and self.failure.code == "invalid_request" and self.failure._part is None:
                message = f"{endpoint.url}: the node runs release 0.2.0 or earlier, which has no sessions and few options of reads; upgrade the nodes before their clients"
                self.failure = OldNodeError("upgrade_required", message, "not_submitted")
            if self.failure and is_retryable(self.failure) and self.failure.code != "overloaded" and not transport.is_single_node(endpoint):
                self.rotate_addresses()
                is_reusable = False
        except LedgerError as failure:
            self.failure = failure
        except OSError as error:
            self.failure = describe_io_error(endpoint, error)
            if not is_reused:  # A healthy server closes idle connections.
                self.rotate_addresses()
            while broken := balancer.take_connection(endpoint):  # A restart of the node has broken them too.
                broken.socket.close()
        finally:
            balancer.count_attempts(endpoint, -1)
            if connection and is_reusable:
                balancer.put_connection(endpoint, connection)
            elif connection:
                connection.socket.close()


def advance_attempts(attempts: Sequence[Attempt], wake_time: float) -> None:
    """Waits until one of attempts, which are incomplete, has made progress or timed out, or until wake_time."""
    ready = wait_for_sockets([attempt.wait for attempt in attempts if attempt.wait], min([wake_time, *(attempt.deadline for attempt in attempts)]))
    for attempt in attempts:
        if attempt.wait in ready:
            attempt.has_socket_activity = True
            attempt.advance_exchange()
        if attempt.wait and time.monotonic() >= attempt.deadline:
            attempt.has_timed_out = True
            attempt.cancel_exchange()
