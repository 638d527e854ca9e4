"""The Python client of ledgerkv.

A call sends one request, under one request ID, to as many nodes as it takes to get a final
response. The cluster executes a request ID at most once, so failover never duplicates a write.
"""

from ._client import Client
from ._credentials import Credentials, load_credentials
from ._errors import LedgerError, Outcome, RefusedError, UnknownOutcomeError
from ._model import (
    Add,
    CommitResult,
    Condition,
    Consistency,
    Cursor,
    Delete,
    Event,
    FailedCheck,
    Item,
    Page,
    Position,
    PrefixDeleteResult,
    Progress,
    Put,
    RequestId,
    RequireAbsent,
    RequireExists,
    RequirePrefixAbsent,
    RequirePrefixExists,
    RequireTransactionId,
    RequireValue,
    Retention,
    RetentionPolicy,
    Rule,
    RuleSet,
    Transaction,
    TransactionId,
    Write,
)
from ._outbox import Outbox, OutboxEntry, OutboxResult, OutboxStatus
from ._outbox_log import OutboxFileError
from ._succession import Succession
from ._usage import Usage, UsageRow

__all__ = [
    "Add",
    "Client",
    "CommitResult",
    "Condition",
    "Consistency",
    "Credentials",
    "Cursor",
    "Delete",
    "Event",
    "FailedCheck",
    "Item",
    "LedgerError",
    "Outbox",
    "OutboxEntry",
    "OutboxFileError",
    "OutboxResult",
    "OutboxStatus",
    "Outcome",
    "Page",
    "Position",
    "PrefixDeleteResult",
    "Progress",
    "Put",
    "RefusedError",
    "RequestId",
    "RequireAbsent",
    "RequireExists",
    "RequirePrefixAbsent",
    "RequirePrefixExists",
    "RequireTransactionId",
    "RequireValue",
    "Retention",
    "RetentionPolicy",
    "Rule",
    "RuleSet",
    "Succession",
    "Transaction",
    "TransactionId",
    "UnknownOutcomeError",
    "Usage",
    "UsageRow",
    "Write",
    "load_credentials",
]
