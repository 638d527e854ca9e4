"""The identity of an outbox entry, which determines its request ID.

It is stored with the entry, so every copy of the directory sends that entry under one ID. It is random, so entries that copies append later get distinct IDs.

Invariant: a client ID has at most one sent request without a durable acknowledgement, and no date.
The cluster keeps the last outcome of such a client for ever, so no outcome expires before it is handled.
"""

from __future__ import annotations

import secrets
import time

from ._codec import JsonObject
from ._model import RequestId

# Keeps the client IDs of 4,000 outboxes within the cluster's 200,000 active clients.
MAX_BATCH_ENTRIES = 32
# The low bits of a request number, below the Unix time in milliseconds.
RANDOM_BITS = 20
# Keeps request numbers below 2^63 with any clock.
MAX_MILLISECONDS = 1 << 42


def generate_identity(previous: JsonObject, client_id: str, directory_inode: int, is_previous_pending: bool) -> JsonObject:
    """previous is empty for the first entry."""
    # The time puts the new entries of a restored directory above the numbers that have expired since its backup.
    milliseconds = min(time.time_ns() // 1_000_000, MAX_MILLISECONDS)
    return {
        "client_id": client_id,
        "client_index": (previous["client_index"] + 1) % MAX_BATCH_ENTRIES if is_previous_pending else 0,
        "request_number": max(previous.get("request_number", 0), milliseconds << RANDOM_BITS) + 1 + secrets.randbits(RANDOM_BITS),
        "directory_inode": directory_inode,
    }


def get_age_seconds(identity: JsonObject) -> float:
    """Returns the time since the append."""
    return time.time() - (int(identity["request_number"]) >> RANDOM_BITS) / 1000


def get_request_id(identity: JsonObject, ledger_tag: str) -> RequestId:
    return RequestId(f"{identity['client_id']}.{identity['client_index']}{ledger_tag}", identity["request_number"])
