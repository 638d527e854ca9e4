"""Executes transactions that have request IDs."""

from __future__ import annotations

import dataclasses
import itertools
import re
import time
from collections.abc import Iterator, Sequence

from ._attempt import Attempt
from ._balancer import compute_backoff
from ._call import MAX_BACKOFF_SECONDS, MIN_BACKOFF_SECONDS, Call
from ._codec import JsonObject, decode_json, decode_write_result, encode_json
from ._errors import LedgerError, create_timeout_error, decide_outcome, is_retryable, is_unsuitable
from ._hedging import MIN_LINK_LIMIT_BYTES, LatencyClass
from ._model import CommitResult, RequestId
from ._signal_safety import Flag
from ._transport import PRINCIPAL_QUERIES, PROBE_REQUEST, STREAM_PATH, Request, Transport

# From this size, transfer time dominates latency.
BULK_BODY_BYTES = 64 << 10
# Matches a node's answer to a Ledger-Principal header of another principal.
_ACTUAL_PRINCIPAL_PATTERN = re.compile(r'the credential belongs to principal "([!#-~]*)"')


class EncodedWrite:
    def __init__(self, request_id: RequestId, content: JsonObject) -> None:
        self.request_id = request_id
        self.has_addition = any("add" in write for write in content["writes"])
        self.body = encode_json({"client_id": request_id.client_id, "request_number": request_id.number, **content})

    def decode_result(self, response: bytes) -> CommitResult | LedgerError:
        return decode_json(response, lambda body: decode_write_result(body, self.request_id))


def _create_request(target: str, body: bytes, content_type: str, header_lines: str) -> Request:
    return Request(target, LatencyClass.WRITE if len(body) < BULK_BODY_BYTES else LatencyClass.BULK, body, content_type, is_write=True, header_lines=header_lines)


def _parse_actual_principal(failure: LedgerError) -> str | None:
    """Returns the credential's principal if failure refuses a Ledger-Principal header."""
    match = _ACTUAL_PRINCIPAL_PATTERN.search(failure.message) if failure.code == "unauthenticated" else None
    return match[1] if match else None


def format_principal_header(name: str | None) -> str:
    return f"Ledger-Principal: {name}\r\n" if name else ""


def _execute_write(transport: Transport, call: Call, deadline: float, canceled: Flag | None) -> Attempt:
    """Fixes the ledger before the first attempt, since a request ID executes once in each ledger."""
    probe_cluster(transport, deadline, canceled)
    try:
        return call.execute_request()
    except LedgerError as failure:
        if _parse_actual_principal(failure) is not None:
            failure.outcome = "unknown"  # An earlier call or a proxy may have delivered the request before the change.
        raise


def _bind_principal(transport: Transport, deadline: float) -> None:
    """Asks for the principal's name unless that is known.

    A proxy may refuse, close or ignore /v1/whoami, or replace the refusal of the fallback query, so the two queries alternate.
    """
    refused_indexes: set[int] = set()
    first_index, last_failure = transport.first_principal_query, None
    for query_count in itertools.count():
        if transport.principal_name is not None:
            return
        if (index := (first_index + query_count) % len(PRINCIPAL_QUERIES)) in refused_indexes:
            continue
        call = Call(transport, dataclasses.replace(PRINCIPAL_QUERIES[index], has_alternative=not refused_indexes), deadline)
        try:
            transport.record_principal(decode_json(call.execute_request().body, lambda body: str(body["name"])))
        except LedgerError as failure:
            if (name := _parse_actual_principal(failure)) is not None:
                transport.record_principal(name)
            elif failure.code == "invalid_request":  # That node ignores the header. The next write asks again.
                transport.first_principal_query = 0
                return
            elif call.has_reached_deadline:
                transport.first_principal_query = 1 - index
                raise create_timeout_error(last_failure) if last_failure else failure from None
            elif failure.code in ("closed", "unauthenticated") or is_unsuitable(failure) or refused_indexes:
                raise
            elif not is_retryable(failure):
                refused_indexes.add(index)
            elif query_count > 0:
                transport.closed.wait(min(compute_backoff(MIN_BACKOFF_SECONDS, MAX_BACKOFF_SECONDS, query_count - 1), deadline - time.monotonic()))
            last_failure = failure


def probe_cluster(transport: Transport, deadline: float, canceled: Flag | None = None, needs_date: bool = False) -> None:
    """Sends a request if no response has yet named the ledger or, with needs_date, the cluster's time."""
    if transport.ledger_id is None and not transport.has_asked_for_ledger_id or needs_date and transport.clock.needs_measurement():
        _send_probe(transport, deadline, canceled)


def _send_probe(transport: Transport, deadline: float, canceled: Flag | None = None) -> None:
    try:
        Call(transport, PROBE_REQUEST, deadline, canceled).execute_request()
    except LedgerError as failure:
        # Any final response will do. Behind a proxy that drops the header, no request can learn the ID.
        if is_retryable(failure) or failure.code == "closed":
            failure.outcome = decide_outcome(failure, may_be_submitted=False)
            raise
    transport.has_asked_for_ledger_id = True


def _select_ordered_prefix(transport: Transport, writes: Sequence[EncodedWrite]) -> Sequence[EncodedWrite]:
    """Release 0.1.0 continues a stream after an addition, so later writes would overtake it."""
    return writes[: next((index + 1 for index, write in enumerate(writes) if write.has_addition and not transport.supports_additions), None)]


def _send_request(transport: Transport, write: EncodedWrite, header_lines: str, deadline: float, canceled: Flag | None = None) -> CommitResult | LedgerError:
    call = Call(transport, _create_request("/v1/transactions", write.body, "application/json", header_lines), deadline, canceled)
    try:
        return write.decode_result(_execute_write(transport, call, deadline, canceled).body)
    except LedgerError as failure:
        return failure


def commit_request(transport: Transport, write: EncodedWrite, deadline: float) -> CommitResult | LedgerError:
    """Names the principal, because a request ID executes once for each, and an admin can assign any credential to another."""
    try:
        if not (transport.may_have_credential or transport.is_cluster_authenticating or transport.has_asked_for_ledger_id):
            _send_probe(transport, deadline)  # A proxy may add a credential.
        if transport.may_have_credential or transport.is_cluster_authenticating:
            _bind_principal(transport, deadline)
    except LedgerError as failure:
        failure.outcome = "not_submitted"
        return failure
    return _send_request(transport, write, format_principal_header(transport.principal_name), deadline)


def commit_in_order(transport: Transport, writes: Sequence[EncodedWrite], deadline: float, canceled: Flag, header_lines: str) -> Iterator[CommitResult | LedgerError]:
    """Yields a result for each of writes, or raises LedgerError. The caller stops at the first result that is not final."""
    for write, result in zip(writes, _stream_writes(transport, writes, deadline, canceled, header_lines)):
        if write.has_addition and (isinstance(result, CommitResult) or result.outcome == "refused" and result.code not in ("invalid_request", "too_large")):
            transport.supports_additions = True  # The leader has evaluated it.
        yield result


def _record_call_failure(transport: Transport, size_bytes: int, failure: LedgerError) -> None:
    """Lowers the limit of the link after a call whose deadline precedes the timeout of its attempts."""
    if failure.code == "timeout" and failure.outcome == "unknown" and size_bytes > MIN_LINK_LIMIT_BYTES:
        transport.hedging.link.record_timeout()


def _stream_writes(transport: Transport, writes: Sequence[EncodedWrite], deadline: float, canceled: Flag, header_lines: str) -> Iterator[CommitResult | LedgerError]:
    """Each result, and the first division of a batch, renews the time until deadline."""
    max_line_count, retry_count, timeout = len(writes), 0, deadline - time.monotonic()
    has_renewed_deadline = False
    while writes:
        fitting_count = sum(size_bytes <= transport.hedging.link.size_bytes for size_bytes in itertools.accumulate(len(write.body) + 1 for write in writes))
        sent = _select_ordered_prefix(transport, writes[: min(max_line_count, max(fitting_count, 1))])
        if len(sent) == 1:
            result = _send_request(transport, sent[0], header_lines, deadline, canceled)
            if isinstance(result, LedgerError):
                _record_call_failure(transport, len(sent[0].body), result)
            yield result
            writes, deadline, has_renewed_deadline = writes[1:], time.monotonic() + timeout, False
            continue
        body = b"".join(write.body + b"\n" for write in sent)
        request = dataclasses.replace(_create_request(STREAM_PATH, body, "application/x-ndjson", header_lines), is_divisible=True)
        call = Call(transport, request, deadline, canceled)
        try:
            winner = _execute_write(transport, call, deadline, canceled)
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
            if isinstance(result, LedgerError) and is_retryable(result):
                transport.record_failure(winner.endpoint, result)
                canceled.wait(compute_backoff(MIN_BACKOFF_SECONDS, MAX_BACKOFF_SECONDS, retry_count))
                retry_count += 1
                if time.monotonic() >= deadline:
                    raise create_timeout_error(result)
                break
            writes, deadline, has_renewed_deadline = writes[1:], time.monotonic() + timeout, False
            yield result
