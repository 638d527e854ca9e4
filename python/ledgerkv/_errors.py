"""The failures of calls."""

from __future__ import annotations

from dataclasses import dataclass, field, fields
from typing import Any, Literal, TypeAlias

from ._model import FailedCheck, RequestId, Transaction, TransactionId

Outcome: TypeAlias = Literal["refused", "not_submitted", "unknown"]

_RETRYABLE_CODES = {"overloaded", "unavailable", "timeout", "quorum_lost", "request_timeout", "internal"}


@dataclass(eq=False)
class LedgerError(Exception):
    """A failed call. code is one of the HTTP API or of docs/reference/python.md. For a write, outcome covers every attempt."""

    code: str
    message: str
    outcome: Outcome | None = None
    request_id: RequestId | None = None
    condition_index: int | None = None
    write_index: int | None = None
    read_at: TransactionId | None = None
    transaction: Transaction | None = field(default=None, repr=False)
    """The transaction of a call whose outcome is unknown."""
    failures: tuple[FailedCheck, ...] = ()
    """The failed checks of a refusal, from the first on. failures_complete is set if there are no others."""
    failures_complete: bool = False
    # The fields part and principal of a node's error, which only the client interprets.
    _committed_id: TransactionId | None = field(default=None, repr=False)
    _part: str | None = field(default=None, repr=False)
    _principal: str | None = field(default=None, repr=False)

    def __str__(self) -> str:
        details = f" (outcome={self.outcome})" if self.outcome else ""
        if self.outcome == "unknown" and self.request_id:
            details = f" (outcome=unknown client_id={self.request_id.client_id!r} request_number={self.request_id.number})"
        return f"{self.code}: {self.message}{details}"

    def __reduce__(self) -> tuple[type[LedgerError], tuple[Any, ...]]:
        return type(self), tuple(getattr(self, attribute.name) for attribute in fields(self))


class RefusedError(LedgerError):
    """A write that never commits, such as one with a failed condition."""


class UnknownOutcomeError(LedgerError):
    """A write that may have committed, or may yet. Commit its transaction with its request_id to resolve it."""


class OldNodeError(LedgerError):
    """The rejection of a session or a query parameter by a node of release 0.2.0. Another node may have been upgraded."""


def is_unsuitable(failure: LedgerError) -> bool:
    """Reports whether the endpoint belongs to another cluster, or is too old for the request."""
    return isinstance(failure, OldNodeError) or failure.code in ("wrong_ledger", "untrusted_certificate")


def is_retryable(failure: LedgerError) -> bool:
    return failure.code in _RETRYABLE_CODES or is_unsuitable(failure)


def decide_outcome(failure: LedgerError, may_be_submitted: bool) -> Outcome:
    """Returns the outcome of a call that ends with failure. may_be_submitted covers all of its attempts."""
    if failure.outcome in ("refused", "unknown"):
        return failure.outcome
    return "unknown" if may_be_submitted else "not_submitted"


def attribute_to_write(failure: LedgerError, request_id: RequestId | None) -> LedgerError:
    """Returns failure as the error of a write. Without an outcome, the write may have been submitted."""
    outcome = failure.outcome or "unknown"
    error_class = {"refused": RefusedError, "not_submitted": LedgerError}.get(outcome, UnknownOutcomeError)
    return error_class(
        failure.code, failure.message, outcome, request_id, failure.condition_index, failure.write_index, failures=failure.failures, failures_complete=failure.failures_complete
    )


def create_timeout_error(last_failure: LedgerError | None) -> LedgerError:
    cause = f"; last attempt: {last_failure.code}: {last_failure.message}" if last_failure else ""
    return LedgerError("timeout", "no final response before the deadline" + cause)
