"""The identity of an outbox entry, which determines its request ID.

It is stored with the entry, so every copy of the directory sends that entry under one ID. Each opening has its own session, so later entries of copies differ.

Invariant: a session has no date, and at most MAX_BATCH_ENTRIES sent requests without a durable acknowledgement.
The cluster keeps that many outcomes of such a session for ever, so none expires before it is handled.
"""

from __future__ import annotations

import secrets
import time

from ._codec import JsonObject
from ._model import RequestId
from ._request_ids import create_request_id

MAX_BATCH_ENTRIES = 32
# The size of the random step between request numbers, and the shift of the Unix time in milliseconds.
RANDOM_BITS = 20
# Keeps request numbers below 2^63 with any clock.
MAX_MILLISECONDS = 1 << 42


def generate_request_number(previous: int, is_previous_pending: bool) -> int:
    """Returns a number above previous. Time and chance make it unique among the copies of a directory too.

    The pending entries of a batch differ modulo its size, by which cluster version 2 divides a session.
    """
    milliseconds = min(time.time_ns() // 1_000_000, MAX_MILLISECONDS)
    quotient = max(previous, milliseconds << RANDOM_BITS) // MAX_BATCH_ENTRIES + 1 + secrets.randbits(RANDOM_BITS)
    return quotient * MAX_BATCH_ENTRIES + ((previous + 1) % MAX_BATCH_ENTRIES if is_previous_pending else 0)


def get_request_id(identity: JsonObject) -> RequestId:
    if session := identity.get("session"):
        return create_request_id(identity["client_id"], session, identity["request_number"])
    # An entry of format 2 has no session.
    return RequestId(f"{identity['client_id']}.{identity.get('client_index', 0)}{identity.get('ledger_tag', '')}", identity["request_number"])
