"""Adds up the busiest principals and keys of all nodes."""

from __future__ import annotations

import math
import urllib.parse
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Literal, TypeAlias

from ._attempt import Attempt, advance_attempts
from ._codec import JsonObject, check_integer, decode_json
from ._errors import LedgerError, is_retryable
from ._hedging import LatencyClass
from ._transport import Request, Transport

UsageMetric: TypeAlias = Literal["requests", "refusals", "bytes"]
MAX_USAGE_LIMIT = 1000
# Each node returns this many times the requested rows, since a row at the top of the sum may be lower on one node.
NODE_USAGE_FACTOR = 10


@dataclass(frozen=True)
class UsageRow:
    """The counts of a principal or of a key. None is above the true count."""

    name: str
    requests: int
    refusals: int
    bytes: int


@dataclass(frozen=True)
class Usage:
    """The busiest principals and keys of the last window_seconds. The rows lack the requests of missing_node_ids."""

    window_seconds: float
    principals: list[UsageRow]
    keys: list[UsageRow]
    missing_node_ids: list[int]


def _decode_report(body: JsonObject) -> tuple[int, Usage]:
    principals, keys = ([UsageRow(row["name"], int(row["requests"]), int(row["refusals"]), int(row["bytes"])) for row in body[name]] for name in ("principals", "keys"))
    return int(body["node_id"]), Usage(float(body["window_seconds"]), principals, keys, [])


def _sum_rows(rows: Iterable[UsageRow], by: UsageMetric, limit: int) -> list[UsageRow]:
    sums: dict[str, UsageRow] = {}
    for row in rows:
        total = sums.get(row.name, UsageRow(row.name, 0, 0, 0))
        sums[row.name] = UsageRow(row.name, total.requests + row.requests, total.refusals + row.refusals, total.bytes + row.bytes)
    return sorted(sums.values(), key=lambda row: (-getattr(row, by), row.name))[:limit]


def fetch_usage(transport: Transport, member_ids: list[int], by: UsageMetric, limit: int) -> Usage:
    """Makes one attempt on each endpoint."""
    query = urllib.parse.urlencode({"by": by, "limit": NODE_USAGE_FACTOR * check_integer("limit", limit, 1, MAX_USAGE_LIMIT)})
    attempts = [Attempt(transport, endpoint, Request(f"/v1/usage?{query}", LatencyClass.BULK)) for endpoint in transport.balancer.endpoints]
    while incomplete := [attempt for attempt in attempts if attempt.wait]:
        advance_attempts(incomplete, math.inf)
    reports = dict(decode_json(attempt.body, _decode_report) for attempt in attempts if attempt.failure is None)
    if not reports:
        failures: list[LedgerError] = [attempt.failure for attempt in attempts if attempt.failure]
        raise min(failures, key=is_retryable)
    return Usage(
        max(report.window_seconds for report in reports.values()),
        _sum_rows((row for report in reports.values() for row in report.principals), by, limit),
        _sum_rows((row for report in reports.values() for row in report.keys), by, limit),
        [member_id for member_id in member_ids if member_id not in reports],
    )
