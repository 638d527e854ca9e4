"""The calls of the HTTP API."""

from __future__ import annotations

import contextlib
import random
import threading
import time
import urllib.parse
import weakref
from collections.abc import Callable, Generator, Iterator, Mapping, Sequence
from typing import Literal, TypeVar, overload

from . import _codec, _watch
from ._balancer import compute_backoff
from ._call import Call
from ._codec import JsonObject, format_position
from ._credentials import Credentials
from ._errors import LedgerError, RefusedError, UnknownOutcomeError, attribute_to_write
from ._hedging import LatencyClass
from ._model import (
    CommitResult,
    Condition,
    Consistency,
    Cursor,
    Delete,
    Event,
    Item,
    Page,
    Position,
    PrefixDeleteResult,
    Progress,
    Put,
    RequestId,
    RequireAbsent,
    RequireTransactionId,
    Retention,
    RuleSet,
    Transaction,
    TransactionId,
    Write,
)
from ._request_ids import RequestIdAllocator
from ._succession import Succession
from ._transport import WHOAMI_REQUEST, Request, Transport
from ._usage import Usage, UsageMetric, fetch_usage
from ._writes import EncodedWrite, commit_request, probe_cluster

BULK_KEY_COUNT = 32
DEFAULT_PAGE_LIMIT = 100
MAX_PAGE_LIMIT = 10_000
TARGET_PAGE_BYTES = 1 << 20
# About the JSON of an item besides its value. It also keeps a limit below MAX_PAGE_LIMIT.
ITEM_OVERHEAD_BYTES = 128
MIN_CONFLICT_BACKOFF_SECONDS = 0.002
MAX_CONFLICT_BACKOFF_SECONDS = 0.1

T = TypeVar("T")


def _escape_key(key: str) -> str:
    """Escapes dots too, which keeps a proxy from treating the key as a relative path."""
    return urllib.parse.quote(_codec.check_key(key), safe="").replace(".", "%2E")


def _list_keys(keys: Sequence[str]) -> list[str]:
    if isinstance(keys, str):
        raise TypeError(f"keys is {keys!r:.64}, expected a list of keys")
    return [_codec.check_key(key) for key in keys]


def _format_flag(name: str, is_set: bool) -> str | None:
    """Omits a flag that is not set, since a node of release 0.2.0 refuses its name."""
    return "true" if _codec.check_type(name, is_set, bool) else None


class _PageLimit:
    """Pages grow, so that a caller that stops early reads little, and one that continues needs few round trips."""

    def __init__(self, timeout: float) -> None:
        self._limit = DEFAULT_PAGE_LIMIT
        # Keeps a grown page well within the time of an attempt, at the speed of the last page.
        self._target_seconds = timeout / 3
        self._elapsed_seconds = 0.0

    def read_page(self, read: Callable[[int], T]) -> T:
        """Calls read with the limit. It replaces a grown page that has timed out with one of the default size."""
        while True:
            start_time = time.monotonic()
            try:
                return read(self._limit)
            except LedgerError as failure:
                if failure.code != "timeout" or self._limit == DEFAULT_PAGE_LIMIT:
                    raise
                self._limit = DEFAULT_PAGE_LIMIT
            finally:
                self._elapsed_seconds = time.monotonic() - start_time

    def record_page(self, item_count: int, content_bytes: int) -> None:
        growth_factor = min(4.0, self._target_seconds / max(self._elapsed_seconds, 1e-9))
        fitting_count = TARGET_PAGE_BYTES // (content_bytes // max(item_count, 1) + ITEM_OVERHEAD_BYTES)
        self._limit = max(DEFAULT_PAGE_LIMIT, min(int(growth_factor * item_count), fitting_count))


def _refresh_members(transport: Transport, interval: float, timeout: float) -> None:
    """Makes an idle client send a request within every interval. Only the header of the response matters."""
    while not transport.closed.wait(interval * random.uniform(0.375, 0.5)):
        if time.monotonic() - transport.last_call_time > interval / 2:
            with contextlib.suppress(LedgerError):
                Call(transport, WHOAMI_REQUEST, time.monotonic() + timeout).execute_request()


class Client:
    """Accesses one cluster. Threads can share it. Creating it opens no connection.

    All times are in seconds. timeout bounds a call, and attempt_timeout one attempt on one node.
    min_hedge_delay=None disables hedging. client_name begins the client IDs in the ledger.
    """

    def __init__(
        self,
        credentials: Credentials,
        *,
        client_name: str = "",
        timeout: float = 30.0,
        attempt_timeout: float = 5.0,
        min_hedge_delay: float | None = 0.01,
        preferred_endpoint: str | None = None,
        discover_members: bool = True,
        discovery_interval: float = 30.0,
        on_succession: Callable[[Succession], object] | None = None,
    ) -> None:
        durations = {"timeout": timeout, "attempt_timeout": attempt_timeout, "min_hedge_delay": min_hedge_delay, "discovery_interval": discovery_interval}
        for name, seconds in durations.items():
            if seconds is not None and not 0 < seconds <= threading.TIMEOUT_MAX:
                raise ValueError(f"{name} is {seconds}, expected a positive, finite number of seconds")
        self._name = _codec.check_string("client_name", client_name)
        self._timeout = timeout
        self._transport = Transport(credentials, preferred_endpoint, attempt_timeout, min_hedge_delay, discover_members)
        self._request_ids = RequestIdAllocator(self._name, self._transport.clock)
        weakref.finalize(self, self._transport.closed.set).atexit = False
        self._transport.on_succession = on_succession
        if self._transport.discovery:
            threading.Thread(target=_refresh_members, args=(self._transport, discovery_interval, timeout), name="ledgerkv-discovery", daemon=True).start()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Makes calls in progress, and later ones, fail with the code closed. A signal handler may call it."""
        self._transport.close_transport()

    def get_endpoints(self) -> list[str]:
        """Returns the URLs in use: the discovered members, or else the configured endpoints."""
        return sorted(endpoint.url for endpoint in self._transport.balancer.endpoints)

    def get_session_token(self) -> TransactionId:
        """Returns the highest committed ID that this client has seen."""
        return self._transport.session_token

    def advance_session_token(self, transaction_id: TransactionId) -> None:
        """Makes later session reads include the committed transaction_id, such as another client's token."""
        self._transport.advance_session_token(_codec.check_type("transaction_id", transaction_id, TransactionId))

    def commit_transaction(self, transaction: Transaction, *, request_id: RequestId | None = None) -> CommitResult:
        """Returns once the transaction is durable on a majority. Pass request_id to resolve an UnknownOutcomeError."""
        return self._commit_transaction(transaction, request_id, time.monotonic() + self._timeout)

    def _commit_transaction(self, transaction: Transaction, request_id: RequestId | None, deadline: float) -> CommitResult:
        self._transport.check_usable()
        content = _codec.encode_transaction(transaction)
        assigned_id = self._request_ids.acquire_id(deadline) if request_id is None else _codec.check_request_id(request_id)
        try:
            return self._commit_content(content, request_id or self._date_request_id(assigned_id, deadline), deadline, has_caller_id=request_id is not None)
        except UnknownOutcomeError as failure:
            failure.transaction = transaction
            raise
        finally:
            if request_id is None:
                self._request_ids.release_id(assigned_id)

    def put_value(self, key: str, value: bytes, *conditions: Condition) -> CommitResult:
        return self.commit_transaction(Transaction([Put(key, value)], conditions))

    def delete_key(self, key: str, *conditions: Condition) -> CommitResult:
        return self.commit_transaction(Transaction([Delete(key)], conditions))

    def update_keys(self, keys: Sequence[str], compute_writes: Callable[[Mapping[str, Item]], Sequence[Write]]) -> CommitResult | None:
        """Reads keys, and commits the computed writes if none has changed. Repeats after a conflict, until the timeout. Returns None if there are no writes.

        After an UnknownOutcomeError, commit its transaction with its request_id. Another call could apply the change twice.
        """
        keys = _list_keys(keys)
        deadline, conflict_count = time.monotonic() + self._timeout, 0
        while True:
            items = {item.key: item for item in self._read_items(keys, "linearizable", None, deadline).items}
            conditions: list[Condition] = [RequireTransactionId(key, items[key].transaction_id) if key in items else RequireAbsent(key) for key in keys]
            writes = list(compute_writes(items) or ())
            try:
                return self._commit_transaction(Transaction(writes, conditions), None, deadline) if writes else None
            except RefusedError as failure:
                if failure.code != "condition_failed" or time.monotonic() >= deadline:
                    raise
            time.sleep(compute_backoff(MIN_CONFLICT_BACKOFF_SECONDS, MAX_CONFLICT_BACKOFF_SECONDS, conflict_count))
            conflict_count += 1

    def get_item(self, key: str, *, consistency: Consistency = "linearizable", as_of: Position | None = None) -> Item | None:
        """Returns None if key has no value. as_of selects an earlier state, and replaces consistency."""
        try:
            item = self._read_json("/v1/kv/" + _escape_key(key), {"as_of": format_position(as_of)}, _codec.decode_item, consistency)
        except LedgerError as failure:
            if failure.code != "not_found" or failure.read_at is None:
                raise
            return None
        if item.key != key:
            raise LedgerError("invalid_response", f"response has key {item.key!r:.64}, expected {key!r:.64}")
        self.advance_session_token(item.read_at)
        return item

    def get_items(self, keys: Sequence[str], *, consistency: Consistency = "linearizable", as_of: Position | None = None) -> Page:
        """Returns those of keys that exist, all at one version."""
        return self._read_items(_list_keys(keys), consistency, as_of)

    def _read_items(self, keys: list[str], consistency: Consistency, as_of: Position | None, deadline: float | None = None) -> Page:
        body = _codec.encode_json({"keys": keys})
        page = self._read_json("/v1/reads", {"as_of": format_position(as_of)}, _codec.decode_page, consistency, len(keys) >= BULK_KEY_COUNT, body, deadline)
        self.advance_session_token(page.read_at)
        return page

    def scan_page(
        self,
        prefix: str = "",
        *,
        start_after: str = "",
        end_before: str = "",
        reverse: bool = False,
        keys_only: bool = False,
        limit: int = DEFAULT_PAGE_LIMIT,
        consistency: Consistency = "linearizable",
        as_of: Position | None = None,
    ) -> Page:
        """start_after and end_before are exclusive bounds in the order of the scan, which descends with reverse. keys_only leaves each value empty."""
        query = self._build_scan_query(prefix, start_after, end_before, reverse, as_of)
        query.update(limit=_codec.check_integer("limit", limit, 1, MAX_PAGE_LIMIT), keys_only=_format_flag("keys_only", keys_only))
        page = self._read_json("/v1/kv", query, lambda body: _codec.decode_page(body, keys_only), consistency, is_bulk=True)
        if page.items and start_after and (page.items[0].key >= start_after if reverse else page.items[0].key <= start_after):
            raise LedgerError("invalid_response", f"response has key {page.items[0].key!r:.64}, expected one after {start_after!r:.64}")
        self.advance_session_token(page.read_at)
        return page

    def scan_items(
        self,
        prefix: str = "",
        *,
        start_after: str = "",
        end_before: str = "",
        reverse: bool = False,
        keys_only: bool = False,
        consistency: Consistency = "linearizable",
        as_of: Position | None = None,
    ) -> Iterator[Item]:
        """Yields the whole range of scan_page, at as_of or else at the version of the first page."""

        def read_page(limit: int) -> Page:
            return self.scan_page(prefix, start_after=start_after, end_before=end_before, reverse=reverse, keys_only=keys_only, limit=limit, consistency=consistency, as_of=as_of)

        page_limit = _PageLimit(min(self._transport.attempt_timeout, self._timeout))
        while True:
            page = page_limit.read_page(read_page)
            yield from page.items
            if page.next_start_after is None:
                return
            start_after, as_of = page.next_start_after, page.read_at
            page_limit.record_page(len(page.items), sum(len(item.key) + len(item.value) for item in page.items))

    def count_keys(self, prefix: str = "", *, start_after: str = "", end_before: str = "", consistency: Consistency = "linearizable", as_of: Position | None = None) -> int:
        """Returns the number of items that scan_items would yield. It transfers none, but the nodes read every key."""
        total_count = 0
        while True:
            query = self._build_scan_query(prefix, start_after, end_before, False, as_of) | {"count_only": "true"}
            key_count, page = self._read_json("/v1/kv", query, lambda body: (int(body["count"]), _codec.decode_page(body)), consistency, is_bulk=True)
            total_count += key_count
            self.advance_session_token(page.read_at)
            if page.next_start_after is None:
                return total_count
            start_after, as_of = page.next_start_after, page.read_at

    def _build_scan_query(self, prefix: str, start_after: str, end_before: str, reverse: bool, as_of: Position | None) -> dict[str, object]:
        return {
            "prefix": _codec.check_string("prefix", prefix),
            "start_after": _codec.check_string("start_after", start_after) or None,
            "end_before": _codec.check_string("end_before", end_before) or None,
            "reverse": _format_flag("reverse", reverse),
            "as_of": format_position(as_of),
            "timeout": self._format_page_timeout(),
        }

    def iterate_history(self, key: str, *, before: Position | None = None, consistency: Consistency = "linearizable") -> Iterator[Event]:
        """Yields the writes of key, newest first. A history that a restore left incomplete ends with the code history_unavailable."""

        def decode_history(body: JsonObject) -> tuple[list[Event], JsonObject]:
            events = [_codec.decode_event({**item, "writes": [{**item, "key": key}]}) for item in body["items"]]
            if body["key"] != key or body["has_more"] and not events or isinstance(before, TransactionId) and events and events[0].transaction_id >= before:
                raise ValueError(f"expected the history of {key!r:.64} before {before}")
            self.advance_session_token(_codec.decode_read_at(body))
            return events, body

        def read_page(limit: int) -> tuple[list[Event], JsonObject]:
            query = {"before": format_position(before), "limit": limit, "timeout": self._format_page_timeout()}
            return self._read_json("/v1/history/" + _escape_key(key), query, decode_history, consistency, is_bulk=True)

        page_limit = _PageLimit(min(self._transport.attempt_timeout, self._timeout))
        while True:
            events, page = page_limit.read_page(read_page)
            yield from events
            if page.get("incomplete"):
                raise LedgerError("history_unavailable", page["incomplete"])
            if not page["has_more"]:
                return
            before = events[-1].transaction_id
            page_limit.record_page(len(events), sum(len(write.value) for event in events for write in event.writes if isinstance(write, Put)))

    @overload
    def watch_prefix(
        self, prefix: str | Sequence[str] = "", *, partition: tuple[int, int] | None = None, after: Position | Cursor | None = None, include_progress: Literal[False] = False
    ) -> Generator[Event, None, None]:
        ...

    @overload
    def watch_prefix(
        self, prefix: str | Sequence[str] = "", *, partition: tuple[int, int] | None = None, after: Position | Cursor | None = None, include_progress: bool
    ) -> Generator[Event | Progress, None, None]:
        ...

    def watch_prefix(
        self, prefix: str | Sequence[str] = "", *, partition: tuple[int, int] | None = None, after: Position | Cursor | None = None, include_progress: bool = False
    ) -> Generator[Event | Progress, None, None]:
        """Yields each committed transaction under prefix once and in order. Without after, it starts when the iteration does.

        prefix may be a list of up to 32 prefixes. partition=(index, count) selects the keys whose zlib.crc32 modulo count is index.
        Once started, it resumes on another node after a failure, for as long as that takes.
        """
        with contextlib.closing(_watch.watch_prefixes(self._transport, prefix, partition, after, self._timeout)) as events:
            for event in events:
                if include_progress or isinstance(event, Event):
                    yield event

    def get_receipt(self, transaction_id: TransactionId) -> bytes:
        """Returns the JSON of a receipt, without verifying it. `ledgerkv receipt verify` and the Python verifier do."""

        _codec.check_type("transaction_id", transaction_id, TransactionId)

        def encode_receipt(body: JsonObject) -> bytes:
            if _codec.decode_transaction_id(body) != transaction_id:
                raise ValueError(f"expected the receipt of {transaction_id}")
            return _codec.encode_json(body)

        receipt = self._read_json(f"/v1/transactions/{urllib.parse.quote(str(transaction_id), safe='')}/receipt", {}, encode_receipt, is_bulk=True)
        self.advance_session_token(transaction_id)
        return receipt

    def get_usage(self, *, by: UsageMetric = "requests", limit: int = 10) -> Usage:
        """Returns the busiest principals and keys that the caller may see, added up over the nodes at get_endpoints()."""
        member_ids = self._read_json("/v1/status", {}, lambda body: [int(member["id"]) for member in body["members"]])
        return fetch_usage(self._transport, member_ids, by, limit)

    def get_rules(self) -> RuleSet:
        """Needs the right admin or audit on every key."""
        return self._read_json("/v1/rules", {}, _codec.decode_rules)

    def put_rules(self, rule_set: RuleSet) -> TransactionId:
        """Replaces the version rule_set.transaction_id of all rules, or fails with the code rules_conflict. The call may be repeated."""
        return self._send_change("PUT", "/v1/rules", _codec.encode_rules(rule_set), _codec.decode_transaction_id)

    def get_retention(self) -> Retention:
        """Needs the right admin or audit on every key."""
        return self._read_json("/v1/retention", {}, _codec.decode_retention)

    def put_retention(self, prefix: str, seconds: int, *, transaction_id: TransactionId | None, confirm: str = "") -> TransactionId:
        """Sets the policy of prefix, or removes it if seconds is 0. transaction_id is that of the last get_retention.

        confirm must equal prefix if the policy is new or shorter. The call may be repeated.
        """
        body: JsonObject = {"prefix": _codec.check_string("prefix", prefix), "seconds": _codec.check_integer("seconds", seconds, 0, 2**63 - 1)}
        body["confirm"] = _codec.check_string("confirm", confirm)
        if transaction_id is not None:
            body["transaction_id"] = _codec.format_transaction_id(transaction_id)
        return self._send_change("PUT", "/v1/retention", body, _codec.decode_transaction_id)

    def delete_prefix(self, prefix: str, *, confirm: str, through: TransactionId | None = None, start_after: str = "") -> int:
        """Is delete_prefix_with_result for a caller that needs only a lower bound of the count."""
        return self.delete_prefix_with_result(prefix, confirm=confirm, through=through, start_after=start_after).deleted_count

    def delete_prefix_with_result(self, prefix: str, *, confirm: str, through: TransactionId | None = None, start_after: str = "") -> PrefixDeleteResult:
        """Deletes the keys under prefix in many transactions, and keeps those that were put after through, or after the start of the call.

        confirm must equal prefix. The call may be repeated.
        """
        query = self._build_scan_query(prefix, "", "", False, None) | {"count_only": "true", "limit": 1}
        through = through or self._read_json("/v1/kv", query, _codec.decode_page, is_bulk=True).read_at
        body: JsonObject = {"prefix": prefix, "confirm": _codec.check_string("confirm", confirm), "through": _codec.format_transaction_id(through)}
        total_count, is_lower_bound, ledger_id = 0, False, self._transport.ledger_id
        next_key: str | None = _codec.check_string("start_after", start_after)
        while next_key is not None:
            request = Request("/v1/delete-prefix", LatencyClass.BULK, _codec.encode_json(body | {"start_after": next_key}), is_write=True)
            try:
                deleted_count, next_key, last_id = self._execute_change(request, _codec.decode_prefix_deletion)
            except LedgerError as failure:
                # The outcome covers the call. An attempt without a response may have deleted the keys before a protected one.
                if total_count > 0 or is_lower_bound or request.attempt_count > 1 and failure.code == "rule_violated":
                    failure.outcome = "unknown"
                raise attribute_to_write(failure, None) from None
            total_count, is_lower_bound = total_count + deleted_count, is_lower_bound or request.attempt_count > 1
            previous_id, ledger_id = ledger_id, self._transport.ledger_id
            if previous_id and previous_id != ledger_id:  # A successor may lack the deletes of the earlier pages.
                total_count, is_lower_bound, next_key = 0, True, start_after
            elif last_id is not None:
                self.advance_session_token(last_id)
        return PrefixDeleteResult(total_count, is_lower_bound)

    def _send_change(self, method: str, path: str, body: JsonObject, decode: Callable[[JsonObject], T]) -> T:
        """Sends a change that needs no request ID, because it may be repeated."""
        return self._execute_change(Request(path, LatencyClass.BULK, _codec.encode_json(body), is_write=True, method=method), decode)

    def _execute_change(self, request: Request, decode: Callable[[JsonObject], T]) -> T:
        try:
            return _codec.decode_json(Call(self._transport, request, time.monotonic() + self._timeout).execute_request().body, decode)
        except LedgerError as failure:
            raise attribute_to_write(failure, None) from None

    def _date_request_id(self, unsent_id: RequestId, deadline: float) -> RequestId:
        try:
            probe_cluster(self._transport, deadline, needs_date=True)
        except LedgerError as failure:
            failure.outcome = "not_submitted"
            raise attribute_to_write(failure, unsent_id) from None
        return self._request_ids.format_id(unsent_id.number)

    def _commit_content(self, content: JsonObject, request_id: RequestId, deadline: float, has_caller_id: bool) -> CommitResult:
        result = commit_request(self._transport, EncodedWrite(request_id, content), deadline)
        if isinstance(result, CommitResult):
            self.advance_session_token(result.transaction_id)
            return result
        # An earlier call may have committed the request, unless the ID belongs to other content.
        if has_caller_id and result.outcome == "not_submitted" and result.code != "request_conflict":
            result.outcome = "unknown"
        raise attribute_to_write(result, request_id)

    def _format_page_timeout(self) -> str:
        """Makes the node end a slow page before the attempt is abandoned."""
        return f"{max(round(500 * min(self._transport.attempt_timeout, self._timeout)), 1)}ms"

    def _read_json(
        self,
        path: str,
        query: Mapping[str, object],
        decode: Callable[[JsonObject], T],
        consistency: Consistency = "linearizable",
        is_bulk: bool = False,
        body: bytes | None = None,
        deadline: float | None = None,
    ) -> T:
        if consistency not in ("linearizable", "session"):
            raise ValueError(f"consistency is {consistency!r:.64}, expected 'linearizable' or 'session'")
        parameters = {name: value for name, value in query.items() if value is not None}
        latency_class = LatencyClass.LINEARIZABLE_READ
        if consistency == "session" and "as_of" not in parameters:
            parameters.update(consistency="session", min_transaction_id=self._transport.session_token)
            latency_class = LatencyClass.LOCAL_READ
        if is_bulk or "as_of" in parameters:
            latency_class = LatencyClass.BULK
        request = Request(f"{path}?{urllib.parse.urlencode(parameters)}".removesuffix("?"), latency_class, body)
        return _codec.decode_json(Call(self._transport, request, deadline or time.monotonic() + self._timeout).execute_request().body, decode)
