# The outbox

## Problem

Resending a backlog of 5,000 lines under one client ID gave 3,976 `request_expired`, and 1,100 newer requests expired a backlog that had never run.
A window of 1,000 and a client ID of its own fix both. They do not fix the case that matters most: a terminal crashes with a batch in flight and stays off for
a day. Its client then shrinks to the last outcome, so it cannot learn whether the other 999 committed or were refused.

## Options

| Option | Verdict |
|---|---|
| One request in flight | Exact, and the slowest; see below |
| Large batches, and a search of the history for expired ones | It needs the right to read a written key and the archive, walks days of a hot key, and cannot tell why an entry was refused. Not built |
| The cluster keeps outcomes until the client acknowledges them | New replicated state, unbounded for terminals that never return, and not available before an upgrade is finalized. Not built |
| One undated client ID per index in the batch | Chosen. Each ID has one open request, whose outcome is the one that a row keeps for ever. It needs no server change |
| The same, with the ID chosen by sequence modulo 32 | It needs no batch record, and so one sync less. But a steady terminal would keep 32 clients active, and 4,000 of them would fill the 8 million outcomes in under five minutes, and then evict other clients' after seconds |

The batch size is 32 because 4,000 times 32 stays below the 200,000 active clients.

One Python terminal sent a backlog of chained handoffs to five nodes with TLS on a shared host (`experiments/pythonclient -mode backlog`, with `MAX_BATCH_ENTRIES` changed):

| Batch | Handoffs/s |
|---|---|
| 1 | 313 |
| 32, while every stream closed its connection | 2,306 and 2,436 |
| 32 | 4,490, 4,668 and 5,113 |
| 1,000, alternating with the row above | 10,292, 10,743 and 11,006 |

A batch of 1,000 is twice as fast, but 200 terminals with a backlog would then deactivate every other client. A day's backlog at the main job's 7.5 handoffs/s takes a little over two minutes at 32 (computed).

The profile of the second row showed one TLS handshake per batch, because a node closed the connection after every stream. Two queued handoffs would thus have cost a terminal its connection.
A stream of at most 64 KiB now gets an ordinary response, which alone doubled the rate. Those runs were not alternated with the earlier ones.

The batch record also fixes the ledger's tag and the principal of the entries that may have been sent. Without the tag, a restore would either strand unsent entries or repeat sent ones.
Without the principal, a terminal that got new credentials would execute its open batch again, since request IDs are scoped to the principal.

## The file

Python has SQLite, but the Go client would need cgo or a large dependency, and two formats would need two sets of tests. Both write one checksummed log, and a test alternates them on one directory.
Acknowledgements are not synced, so a power loss can leave a hole before an intact record. Each record therefore states how many bytes before it were unsynced, which tells such a hole from damage.
Outcomes are not stored: the cluster has them until the next batch record is synced.

## Wrong guesses

- The Go outbox reused `Stream`, which reports `permission_denied` as a result and continues. The next entry overtook the denied one. The conformance suite found that on its first runs.
- It also reported `not_submitted` for an entry that an earlier process might have submitted.

## Testing an outage of days

The suite sends 200,001 requests under distinct client IDs, which deactivates every earlier client through the same code as 24 idle hours, and confirms that with a probe that must get `request_expired`.
With one client ID for the whole batch, that test fails with `request_expired` at the first entry.
