"""The values that a client sends and receives."""

from __future__ import annotations

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from typing import Literal, TypeAlias

_TRANSACTION_ID_PATTERN = re.compile(r"([0-9]{1,20})\.([0-9]{1,20})")


@dataclass(frozen=True, order=True)
class TransactionId:
    """Names a transaction. Committed IDs compare in ledger order."""

    term: int
    version: int

    @classmethod
    def parse_text(cls, text: str) -> TransactionId:
        match = _TRANSACTION_ID_PATTERN.fullmatch(text)
        if match is None:
            raise ValueError(f"transaction ID is {text!r:.64}, expected TERM.SEQUENCE")
        return cls(int(match[1]), int(match[2]))

    def __str__(self) -> str:
        # A subclass of int, such as an enum, can format as other text than its value.
        return ".".join(int.__repr__(number) if isinstance(number, int) else str(number) for number in (self.term, self.version))


GENESIS_ID = TransactionId(1, 1)

Position: TypeAlias = TransactionId | datetime
"""A point in the ledger. A datetime needs a time zone."""


@dataclass(frozen=True)
class Cursor:
    """The position of a watch in one ledger. Any other ledger refuses it, unless ledger_id is None. str() gives the text that parse_text reads."""

    transaction_id: TransactionId
    ledger_id: str | None = None

    @classmethod
    def parse_text(cls, text: str) -> Cursor:
        transaction_id, separator, ledger_id = text.partition("@")
        if separator and not re.fullmatch("[0-9a-f]{32}", ledger_id):
            raise ValueError(f"ledger ID after @ is {ledger_id!r:.64}, expected 32 lowercase hexadecimal digits")
        return cls(TransactionId.parse_text(transaction_id), ledger_id or None)

    def __str__(self) -> str:
        return str(self.transaction_id) if self.ledger_id is None else f"{self.transaction_id}@{self.ledger_id}"


Consistency: TypeAlias = Literal["linearizable", "session"]


@dataclass(frozen=True)
class RequestId:
    """Identifies a request across retries, nodes and processes."""

    client_id: str
    number: int
    session: str = field(default="", repr=False, compare=False)
    """The secret of a generated client_id, which a repetition of the request needs. History does not have it."""


@dataclass(frozen=True)
class Put:
    key: str
    value: bytes


@dataclass(frozen=True)
class Delete:
    key: str


@dataclass(frozen=True)
class Add:
    """Adds amount to the decimal integer at key, which counts as 0 if it is absent. A sum outside the bounds refuses the transaction."""

    key: str
    amount: int
    minimum: int | None = None
    maximum: int | None = None


Write: TypeAlias = Put | Delete | Add


@dataclass(frozen=True)
class RequireValue:
    key: str
    value: bytes


@dataclass(frozen=True)
class RequireTransactionId:
    """Holds if key exists and transaction_id wrote it last."""

    key: str
    transaction_id: TransactionId


@dataclass(frozen=True)
class RequireExists:
    key: str


@dataclass(frozen=True)
class RequireAbsent:
    key: str


@dataclass(frozen=True)
class RequirePrefixExists:
    """Holds if some key begins with prefix."""

    prefix: str


@dataclass(frozen=True)
class RequirePrefixAbsent:
    """Holds if no key begins with prefix."""

    prefix: str


Condition: TypeAlias = RequireValue | RequireTransactionId | RequireExists | RequireAbsent | RequirePrefixExists | RequirePrefixAbsent


@dataclass(frozen=True)
class Transaction:
    """Applies every write if every condition holds, and otherwise none."""

    writes: Sequence[Write]
    conditions: Sequence[Condition] = ()


@dataclass(frozen=True)
class CommitResult:
    transaction_id: TransactionId
    request_id: RequestId
    sums: Mapping[str, int]
    """The new value of the key of each Add."""


@dataclass(frozen=True)
class Item:
    """A key's value at the version read_at. transaction_id wrote it."""

    key: str
    value: bytes
    transaction_id: TransactionId
    read_at: TransactionId


@dataclass(frozen=True)
class Page:
    """Items of one version. Unless next_start_after is None, a scan continues there, even after an empty page."""

    items: list[Item]
    read_at: TransactionId
    next_start_after: str | None = None


@dataclass(frozen=True)
class Event:
    """A committed transaction, with only its writes to the key of a history or that a watch selects."""

    transaction_id: TransactionId
    time: datetime
    principal: str
    request_id: RequestId | None
    writes: list[Put | Delete]
    time_bound: timedelta | None = None
    """The error bound of time. A record from before cluster version 3 has none."""
    ledger_id: str | None = field(default=None, compare=False)
    """The ledger that sent the event of a watch."""

    def get_cursor(self) -> Cursor:
        """Returns the position that resumes a watch after this event."""
        return Cursor(self.transaction_id, self.ledger_id)


@dataclass(frozen=True)
class Progress:
    """States that a watch has delivered every transaction through transaction_id."""

    transaction_id: TransactionId
    ledger_id: str | None = field(default=None, compare=False)

    def get_cursor(self) -> Cursor:
        """Returns the position that resumes a watch after this event."""
        return Cursor(self.transaction_id, self.ledger_id)


@dataclass(frozen=True)
class Rule:
    """Refuses a write of a key that matches write, such as container/{id}, while a key exists under requires_absent, such as hold/{id}/."""

    name: str
    write: str
    requires_absent: str


@dataclass(frozen=True)
class RuleSet:
    """All rules of a ledger. transaction_id wrote them, and is None if the ledger has never had rules."""

    rules: Sequence[Rule]
    transaction_id: TransactionId | None = None


@dataclass(frozen=True)
class RetentionPolicy:
    """Removes each key that begins with prefix, seconds of ledger time after its last put."""

    prefix: str
    seconds: int
    has_backlog: bool
    """Keys from before the policy may remain."""
    expired_through: int
    """The puts under prefix through this version have expired."""


@dataclass(frozen=True)
class PrefixDeleteResult:
    """is_lower_bound is set if a request was repeated, since an attempt without a response can have deleted further keys."""

    deleted_count: int
    is_lower_bound: bool


@dataclass(frozen=True)
class Retention:
    """All retention policies. transaction_id is their last change, and None if the ledger has never had one."""

    policies: Sequence[RetentionPolicy]
    transaction_id: TransactionId | None


@dataclass(frozen=True)
class FailedCheck:
    """A condition that did not hold, or a write that was forbidden, with the committed state that refused it."""

    index: int
    """That of the condition for the code condition_failed, and otherwise that of the write."""
    key: str | None = None
    """With a prefix, the first key under it, if there was one and the caller may read the prefix."""
    value: bytes | None = None
    transaction_id: TransactionId | None = None
    """None if key had no value, or if the caller may not read it. With a transaction_id, a value of None exceeded a size limit."""
    prefix: str | None = None
    rule: str | None = None
