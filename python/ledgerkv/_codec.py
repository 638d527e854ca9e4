"""The JSON forms of the HTTP API."""

from __future__ import annotations

import base64
import json
import re
from collections.abc import Callable, Collection
from datetime import datetime, timedelta, timezone
from typing import Any, TypeAlias, TypeVar

from ._errors import LedgerError
from ._model import (
    Add,
    CommitResult,
    Condition,
    Delete,
    Event,
    FailedCheck,
    Item,
    Page,
    Position,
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

JsonObject: TypeAlias = dict[str, Any]
T = TypeVar("T")

# What a decoder raises for JSON of another shape.
DECODING_ERRORS = (ValueError, LookupError, TypeError, AttributeError, RecursionError)

# Beyond this size a transaction is refused before encoding multiplies its memory. Nodes judge all others.
MAX_ENCODED_BYTES = 32 << 20

_TIME_PATTERN = re.compile(r"[0-9]{4}-[0-9]{2}-[0-9]{2}T[0-9:.]+(Z|[-+][0-9:]+)")

_ENCODER = json.JSONEncoder(ensure_ascii=False, separators=(",", ":"))


def encode_json(body: JsonObject) -> bytes:
    return _ENCODER.encode(body).encode()


def decode_json(content: bytes, decode: Callable[[JsonObject], T]) -> T:
    try:
        return decode(json.loads(content))
    except DECODING_ERRORS as error:
        raise LedgerError("invalid_response", f"decode response {content[:128]!r}: {error!r:.200}") from error


def check_type(name: str, value: T, expected_type: type) -> T:
    if not issubclass(type(value), expected_type):
        raise TypeError(f"{name} is {value!r:.64}, expected {expected_type.__name__}")
    return value


def check_string(name: str, value: str) -> str:
    """Returns a plain str. A subclass, such as an enum, can format as other text than its value."""
    return str.__str__(check_type(name, value, str))


def check_integer(name: str, value: int, minimum: int, maximum: int) -> int:
    if isinstance(value, bool) or not minimum <= check_type(name, value, int) <= maximum:
        raise ValueError(f"{name} is {value}, expected an integer from {minimum} to {maximum}")
    return int.__index__(value)  # a plain int, as in check_string


def check_key(key: str) -> str:
    if not (key := check_string("key", key)):
        raise ValueError("key is empty")
    return key


def check_request_id(request_id: RequestId) -> RequestId:
    check_integer("request_id.number", check_type("request_id", request_id, RequestId).number, 1, (1 << 64) - 1)
    check_integer("the size of request_id.client_id", len(check_type("request_id.client_id", request_id.client_id, str).encode()), 1, 128)
    check_type("request_id.session", request_id.session, str)
    return request_id


def format_transaction_id(transaction_id: TransactionId) -> str:
    """Also takes an ID's text. A number is refused, since 1.10 would become 1.1."""
    text = transaction_id if isinstance(transaction_id, str) else str(check_type("transaction ID", transaction_id, TransactionId))
    return str(TransactionId.parse_text(text))


def format_position(position: Position | None) -> str | None:
    if position is None:
        return None
    if isinstance(position, str) and _TIME_PATTERN.fullmatch(position):
        return check_string("position", position)
    if not isinstance(position, datetime):
        return format_transaction_id(position)
    if position.utcoffset() is None:
        raise ValueError(f"time {position.isoformat()} has no time zone")
    return position.astimezone(timezone.utc).isoformat().replace("+00:00", "Z")


def _encode_value(key: str, value: bytes) -> JsonObject:
    if not isinstance(value, (bytes, bytearray, memoryview)):
        raise TypeError(f"value of key {key!r:.64} is {type(value).__name__}, expected bytes")
    return {"key": check_key(key), "value_base64": base64.b64encode(value).decode()}


def _encode_write(write: Write) -> JsonObject:
    if isinstance(write, Put):
        return _encode_value(write.key, write.value)
    if isinstance(write, Delete):
        return {"key": check_key(write.key), "delete": True}
    if not isinstance(write, Add):
        raise TypeError(f"write is {write!r:.64}, expected Put, Delete or Add")
    body: JsonObject = {"key": check_key(write.key)}
    for name, number in (("add", write.amount), ("min", write.minimum), ("max", write.maximum)):
        if number is not None or name == "add":
            if type(number) is not int or not -(1 << 63) <= number < 1 << 63:
                raise ValueError(f"{write!r:.200} has the number {number!r:.64}, expected a signed 64-bit integer")
            body[name] = number
    return body


def _encode_condition(condition: Condition) -> JsonObject:
    if isinstance(condition, RequireValue):
        return _encode_value(condition.key, condition.value)
    if isinstance(condition, RequireTransactionId):
        return {"key": check_key(condition.key), "transaction_id": format_transaction_id(condition.transaction_id)}
    if isinstance(condition, (RequireExists, RequireAbsent)):
        return {"key": check_key(condition.key), "exists": isinstance(condition, RequireExists)}
    if isinstance(condition, (RequirePrefixExists, RequirePrefixAbsent)):
        return {"prefix": check_key(condition.prefix), "exists": isinstance(condition, RequirePrefixExists)}
    raise TypeError(f"condition is {condition!r:.64}, expected one of the Require classes, such as RequireValue")


def encode_transaction(transaction: Transaction) -> JsonObject:
    check_type("transaction", transaction, Transaction)
    # An iterator would be empty when the caller sends the transaction again.
    conditions, writes = list(check_type("conditions", transaction.conditions, Collection)), list(check_type("writes", transaction.writes, Collection))
    size_bytes = sum(len(operation.key) + len(operation.value) for operation in (*conditions, *writes) if isinstance(operation, (Put, RequireValue)))
    if size_bytes > MAX_ENCODED_BYTES:
        raise ValueError(f"the keys and values have {size_bytes} bytes; the limits are 1 KiB for a key, 1 MiB for a value and 4 MiB for a transaction")
    return {"conditions": [_encode_condition(condition) for condition in conditions], "writes": [_encode_write(write) for write in writes]}


def _decode_value(body: JsonObject) -> bytes:
    return str.encode(body["value"]) if "value" in body else base64.b64decode(body["value_base64"], validate=True)


def _decode_committed_write(body: JsonObject) -> Put | Delete:
    return Delete(body["key"]) if body.get("delete") else Put(body["key"], _decode_value(body))


def _decode_write(body: JsonObject) -> Write:
    if "add" not in body:
        return _decode_committed_write(body)
    minimum, maximum = (int(body[name]) if name in body else None for name in ("min", "max"))  # Each may be a decimal string.
    return Add(body["key"], int(body["add"]), minimum, maximum)


def _decode_condition(body: JsonObject) -> Condition:
    if "prefix" in body:
        return RequirePrefixExists(body["prefix"]) if body["exists"] else RequirePrefixAbsent(body["prefix"])
    if "exists" in body:
        return RequireExists(body["key"]) if body["exists"] else RequireAbsent(body["key"])
    if "transaction_id" in body:
        return RequireTransactionId(body["key"], decode_transaction_id(body))
    return RequireValue(body["key"], _decode_value(body))


def decode_transaction(body: JsonObject) -> Transaction:
    return Transaction([_decode_write(write) for write in body["writes"]], [_decode_condition(condition) for condition in body.get("conditions", ())])


def decode_transaction_id(body: JsonObject) -> TransactionId:
    return TransactionId.parse_text(body["transaction_id"])


def decode_read_at(body: JsonObject) -> TransactionId:
    return TransactionId.parse_text(body["read_at"])


def _decode_failed_check(body: JsonObject) -> FailedCheck:
    transaction_id = decode_transaction_id(body) if "transaction_id" in body else None
    value = _decode_value(body) if transaction_id and not body.get("value_omitted") else None
    return FailedCheck(body["index"], body.get("key"), value, transaction_id, body.get("prefix"), body.get("rule"))


def decode_failure(body: JsonObject) -> LedgerError:
    """Keeps the outcome refused only for a verdict that every attempt of the request would get.

    A proxy can alter the headers or the syntax of one attempt, since the client encodes every write itself.
    """
    error = body["error"]
    failure = LedgerError(str(error["code"]), str(error["message"]), condition_index=error.get("condition_index"), write_index=error.get("write_index"))
    failure._part, failure._principal = error.get("part"), error.get("principal")
    failure.failures, failure.failures_complete = tuple(map(_decode_failed_check, error.get("failures", ()))), bool(error.get("failures_complete"))
    if "transaction_id" in error:
        failure._committed_id = decode_transaction_id(error)
    if body.get("outcome") in ("refused", "not_submitted", "unknown"):
        failure.outcome = body["outcome"]
    if failure.outcome == "refused" and failure.code in ("invalid_request", "too_large") and failure._part != "content":
        failure.outcome = "not_submitted"
    if failure._part == "http":
        failure.code, failure.message = "unavailable", f"the request was truncated or altered in transit: {failure.message}"
    if "read_at" in body:
        failure.read_at = decode_read_at(body)
    return failure


def decode_write_result(body: JsonObject, request_id: RequestId) -> CommitResult | LedgerError:
    if "error" in body:
        return decode_failure(body)
    if body["status"] != "committed":
        raise ValueError("expected the status committed")
    return CommitResult(decode_transaction_id(body), request_id, {key: int(value) for key, value in body.get("sums", {}).items()})


def decode_item(body: JsonObject, read_at: TransactionId | None = None) -> Item:
    return Item(body["key"], _decode_value(body), decode_transaction_id(body), read_at or decode_read_at(body))


def decode_page(body: JsonObject, keys_only: bool = False) -> Page:
    read_at = decode_read_at(body)
    items = [decode_item({**item, "value": ""} if keys_only else item, read_at) for item in body["items"]]
    if not body.get("has_more"):
        return Page(items, read_at)
    return Page(items, read_at, body["next_start_after"] if "next_start_after" in body else items[-1].key)


def decode_event(body: JsonObject, ledger_id: str | None = None) -> Event:
    request_id = None
    if body.get("request_number"):
        client_id = body.get("client_id") or base64.b64decode(body.get("client_id_base64", "")).decode(errors="surrogateescape")
        request_id = RequestId(client_id, body["request_number"])
    time = datetime.fromisoformat(body["time"].replace("Z", "+00:00"))
    time_bound = timedelta(milliseconds=body["time_bound_ms"]) if "time_bound_ms" in body else None
    return Event(decode_transaction_id(body), time, body.get("principal", ""), request_id, [_decode_committed_write(write) for write in body["writes"]], time_bound, ledger_id)


def encode_rules(rule_set: RuleSet) -> JsonObject:
    rules = [check_type("rule", rule, Rule) for rule in check_type("rule_set", rule_set, RuleSet).rules]
    body: JsonObject = {"rules": [{name: check_string(name, getattr(rule, name)) for name in ("name", "write", "requires_absent")} for rule in rules]}
    if rule_set.transaction_id is not None:
        body["transaction_id"] = format_transaction_id(rule_set.transaction_id)
    return body


def decode_retention(body: JsonObject) -> Retention:
    policies = [RetentionPolicy(policy["prefix"], policy["seconds"], policy["has_backlog"], policy["expired_through"]) for policy in body["policies"]]
    return Retention(policies, decode_transaction_id(body) if "transaction_id" in body else None)


def decode_prefix_deletion(body: JsonObject) -> tuple[int, str | None, TransactionId | None]:
    """Returns the count, the next start_after unless this page is the last, and the page's last transaction."""
    return int(body["deleted_count"]), body["next_start_after"] if body["has_more"] else None, decode_transaction_id(body) if "transaction_id" in body else None


def decode_rules(body: JsonObject) -> RuleSet:
    rules = [Rule(rule["name"], rule["write"], rule["requires_absent"]) for rule in body["rules"]]
    return RuleSet(rules, decode_transaction_id(body) if "transaction_id" in body else None)
