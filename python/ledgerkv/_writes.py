"""Executes transactions that have request IDs."""

from __future__ import annotations

import dataclasses
import itertools
import time
from collections.abc import Iterator, Sequence

from ._balancer import compute_backoff
from ._call import MAX_BACKOFF_SECONDS, MIN_BACKOFF_SECONDS, Call
from ._codec import JsonObject, decode_json, decode_write_result, encode_json
from ._errors import LedgerError, OldNodeError, create_timeout_error, is_retryable
from ._hedging import MIN_LINK_LIMIT_BYTES, LatencyClass
from ._model import CommitResult, RequestId
from ._request_ids import encode_request_id
from ._signal_safety import Flag
from ._transport import FALLBACK_PROBE_REQUEST, PROBE_REQUEST, STREAM_PATH, WHOAMI_REQUEST, Request, Transport

# From this size, transfer time dominates latency.
BULK_BODY_BYTES = 64 << 10
# The name of no principal, so a node executes nothing and answers with the actual name.
_UNKNOWN_PRINCIPAL = "?"


class EncodedWrite:
    def __init__(self, request_id: RequestId, content: JsonObject, first_ledger: str | None = None, pinned_ledger_id: str | None = None) -> None:
        """Only the entry of an outbox has first_ledger, and the cluster orders those of a session."""
        self.request_id, self.pinned_ledger_id = request_id, pinned_ledger_id
        self.needs_sessions = bool(request_id.session or first_ledger)
        self.is_ordered = bool(request_id.session and first_ledger)
        fields = encode_request_id(request_id)
        if first_ledger:
            fields["first_ledger"] = first_ledger
            if not request_id.session:
                fields["legacy_outbox"] = True
        self._body = encode_json(fields | content)

    def encode_body(self, previous_number: int = 0) -> bytes:
        """previous_number is that of the preceding line of the request. Any earlier entry has its result."""
        return b'%b,"after":%d}' % (self._body[:-1], previous_number) if self.is_ordered else self._body

    def decode_result(self, response: bytes) -> CommitResult | LedgerError:
        return decode_json(response, lambda body: decode_write_result(body, self.request_id))


def _create_request(target: str, body: bytes, content_type: str, needs_sessions: bool) -> Request:
    return Request(target, LatencyClass.WRITE if len(body) < BULK_BODY_BYTES else LatencyClass.BULK, body, content_type, is_write=True, needs_sessions=needs_sessions)


def probe_cluster(transport: Transport, deadline: float, needs_date: bool = False) -> None:
    """Sends a request if no response has yet named the ledger or, with needs_date, the cluster's time. A request ID executes once in each ledger."""
    if transport.ledger_id is None and not transport.has_asked_for_ledger_id or needs_date and transport.clock.needs_measurement():
        _send_probe(transport, PROBE_REQUEST, deadline)


def require_ledger_id(transport: Transport, deadline: float, canceled: Flag) -> str:
    """Returns once a request has been answered and the ledger is known. A proxy may answer the first probe itself."""
    for request in (PROBE_REQUEST, FALLBACK_PROBE_REQUEST):
        _send_probe(transport, request, deadline, canceled)
        if transport.ledger_id is not None:
            return transport.ledger_id
    raise LedgerError("invalid_response", "response has no header Ledger-Id; set ledger_id in the credentials")


def _send_probe(transport: Transport, request: Request, deadline: float, canceled: Flag | None = None) -> None:
    try:
        Call(transport, request, deadline, canceled).execute_request()
    except LedgerError as failure:
        # Any final response will do. Behind a proxy that drops the header, no request can learn the ID.
        if is_retryable(failure) or failure.code == "closed":
            raise
    transport.has_asked_for_ledger_id = True


def _send_request(transport: Transport, write: EncodedWrite, deadline: float, canceled: Flag | None = None, principal: str | None = None) -> CommitResult | LedgerError:
    request = _create_request("/v1/transactions", write.encode_body(), "application/json", write.needs_sessions)
    request.pinned_ledger_id = write.pinned_ledger_id
    request.header_lines = f"Ledger-Principal: {principal}\r\n" if principal else ""
    try:
        return write.decode_result(Call(transport, request, deadline, canceled).execute_request().body)
    except LedgerError as failure:
        return failure


def commit_request(transport: Transport, write: EncodedWrite, deadline: float) -> CommitResult | LedgerError:
    """An ID that the caller chose executes once for each principal, and an admin can assign a credential to another one, so its request names the first."""
    try:
        probe_cluster(transport, deadline)
        if write.request_id.session:
            return _send_request(transport, write, deadline)
        if transport.principal_name is None:
            result = _send_request(transport, write, deadline, principal=_UNKNOWN_PRINCIPAL)
            if not isinstance(result, LedgerError) or result.code != "unauthenticated":
                return result
            if (name := result._principal) is None:  # A node of 0.2.0 omits the name, and a proxy can replace the body.
                name = decode_json(Call(transport, WHOAMI_REQUEST, deadline).execute_request().body, lambda body: str(body["name"]))
            transport.record_principal(name)
    except LedgerError as failure:
        failure.outcome = "not_submitted"
        return failure
    result = _send_request(transport, write, deadline, principal=transport.principal_name)
    if isinstance(result, LedgerError) and result.code == "unauthenticated":
        result.outcome = "unknown"  # An earlier call or a proxy may have delivered the request before the credential changed.
    return result


def _record_call_failure(transport: Transport, size_bytes: int, failure: LedgerError) -> None:
    """Lowers the limit of the link after a call whose deadline precedes the timeout of its attempts."""
    if failure.code == "timeout" and failure.outcome == "unknown" and size_bytes > MIN_LINK_LIMIT_BYTES:
        transport.hedging.link.record_timeout()


def _drop_refused_order(writes: Sequence[EncodedWrite], result: CommitResult | LedgerError) -> bool:
    """Returns whether writes are sent again without `after`, which a node refuses until an upgrade is finalized. The lines of one request still execute in order."""
    if not isinstance(result, LedgerError) or isinstance(result, OldNodeError) or result.code != "upgrade_required" or not writes[0].is_ordered:
        return False
    for write in writes:
        write.is_ordered = False
    return True


def commit_in_order(transport: Transport, writes: Sequence[EncodedWrite], deadline: float, canceled: Flag) -> Iterator[CommitResult | LedgerError]:
    """Yields a result for each of writes, which have one session, or raises LedgerError. The caller stops at the first result that is not final.

    Each result, and the first division of a batch, renews the time until deadline.
    """
    max_line_count, retry_count, timeout = len(writes), 0, deadline - time.monotonic()
    has_renewed_deadline = False
    while writes:
        lines = [write.encode_body(previous) + b"\n" for previous, write in zip((0, *(write.request_id.number for write in writes)), writes)]
        fitting_count = sum(size_bytes <= transport.hedging.link.size_bytes for size_bytes in itertools.accumulate(map(len, lines)))
        sent = writes[: min(max_line_count, max(fitting_count, 1))]
        if len(sent) == 1:
            result = _send_request(transport, sent[0], deadline, canceled)
            if _drop_refused_order(writes, result):
                continue
            if isinstance(result, LedgerError):
                _record_call_failure(transport, len(lines[0]), result)
            yield result
            writes, deadline, has_renewed_deadline = writes[1:], time.monotonic() + timeout, False
            continue
        body = b"".join(lines[: len(sent)])
        request = dataclasses.replace(_create_request(STREAM_PATH, body, "application/x-ndjson", needs_sessions=True), is_divisible=True, pinned_ledger_id=sent[0].pinned_ledger_id)
        call = Call(transport, request, deadline, canceled)
        try:
            winner = call.execute_request()
        except LedgerError as failure:
            if not call.is_link_sufficient:
                _record_call_failure(transport, len(body), failure)
            exceeds_link = len(body) > transport.hedging.link.size_bytes
            # The first part of a batch that the link cannot carry may need a whole timeout itself.
            if failure.code in ("timeout", "unavailable") and exceeds_link and not has_renewed_deadline:
                deadline, has_renewed_deadline = time.monotonic() + timeout, True
                continue
            if failure.code == "unavailable" and exceeds_link:
                continue
            if failure.code != "too_large":
                raise
            max_line_count = len(sent) // 2  # A proxy limits the size of a body.
            continue
        # A proxy that uses HTTP/1.0 passes a truncated response on as a complete one.
        lines = winner.body.split(b"\n")[:-1]
        truncation = LedgerError("unavailable", f"response has {len(lines)} result lines, expected {len(sent)}")
        for index in range(len(sent)):
            result = sent[index].decode_result(lines[index]) if index < len(lines) else truncation
            if _drop_refused_order(writes, result):
                break
            if isinstance(result, LedgerError) and (is_retryable(result) or result.code == "out_of_order"):
                transport.record_failure(winner.endpoint, result)
                canceled.wait(compute_backoff(MIN_BACKOFF_SECONDS, MAX_BACKOFF_SECONDS, retry_count))
                retry_count += 1
                if time.monotonic() >= deadline:
                    raise create_timeout_error(result)
                break
            writes, deadline, has_renewed_deadline = writes[1:], time.monotonic() + timeout, False
            yield result
