# One request identity

## Problem

The key of the request table was the principal and the client ID, and a client ID had to contain the tag of a restored ledger. Both can change between two attempts of one
request. Entry nodes compensated with searches of the table and with claims, which were refused transactions used as locks. That took 795 lines and four headers, doubled the
commits of an outbox, and left nine open cases. Each fix had bred another bug.

## Design

A session is a random secret. The entry node replaces it with the label, `~s` and 128 bits of its SHA-256 hash, and the leader keys that ID without a principal. `after` and
`first_ledger` are part of the request, but not of its identity. A request that must never execute gets a transaction record without writes.

| Question | Choice | Rejected |
|---|---|---|
| How a restore finds the key of a record | From the form of the client ID. The same function serves the leader, the restore and the upgrade | A flag in the record needs a new format in both verifiers, and the records of version 2 lack it |
| The record of a void request | A transaction without writes, which both verifiers already accept | A new record kind |
| Where the secret goes | A body field, which a node of 0.2.0 rejects | That node would ignore a header, and execute the request under the bare label |
| How the leader checks `after` | It compares it with the highest decided number. The speculative layer holds that as a decision on request 0, so eviction and pinning need no new code | Looking up the predecessor's outcome is a second lookup, and does not stop a lower number |
| A request whose predecessor is undecided | An immediate `out_of_order`, with the outcome `unknown` | Holding it needs a queue. `not_submitted` was the first plan, and is wrong: the entry node may have sent a copy to the next leader |
| A request below the highest number | A void record | `request_expired`, as in the review, stops an uncopied outbox after a restore has forgotten a refusal in its batch |
| Resuming an import | `out_of_order` reports the last decided number | A lookup on the entry node, which was one of the four headers |
| `request_number` above 2⁵³ | It stays a number, and `request_number_string` is always beside it | A string breaks the decoders of 0.2.0. A field for large numbers only would be missing in every test of a consumer |

An `Idempotency-Key` can be guessed, so it is scoped to its principal. It has no date, so its row carries the end of its retention, and the compaction filter drops it.
The row is stored at once, without becoming an active client: at 30,000 keys a second, the 200,000 active clients would otherwise last seven seconds.

## The model

`experiments/sessionmodel` searches all interleavings of three entries, two copies, two principals, a refusal, expiry and two restores to any prefix and any snapshot.
The design has 57,145 states and no violation. Each variant fails:

| Variant | Shortest violation |
|---|---|
| The key contains the principal | A duplicate after 2 steps |
| The key contains the ledger | A duplicate after 3 |
| No `first_ledger` | A sender's entry executes anew after a restore, in 3 |
| No `after` | A lost line is never executed, in 2 |
| A number below the highest executes | A reordering after 4, because a restore forgets a refusal |
| A void outcome has no record | A duplicate after 5, with two restores |
| Expired numbers are forgotten | A committed entry is reported as void, in 5 |
| An inactive session keeps one outcome | An uncopied outbox stalls after 4 |

The simulator runs the real replicas with outboxes that change their principal, lose lines, abandon entries and send old ones again, also through an upgrade.
150 seeds had 1,567 void and 689 out-of-order answers, and no failure.

## Cost

Four alternating runs of `ledgerkv bench --local --rate 30000 --duration 12s` on an idle 32-core machine, with chosen IDs, gave these µs of node CPU per handoff:
287.1, 261.0, 261.4 and 256.4 before, and 265.8, 265.0, 265.6 and 263.5 after. The median is 1.6% higher, which is inside the earlier range, although three of four pairs were worse.
Three alternating runs of `BenchmarkSequencer` showed no difference.
No read was added. A session also costs one SHA-256 block on the entry node, and an ordered request one more lookup in memory; neither was measured.

## Limits, and why they remain

- **A chosen ID or an idempotency key under a second principal executes again.** If principal B retries A's `gate-17` number 1, it sends the bytes of its own first request. That must execute, and sharing the key would disclose A's content to a guess.
- **A copy of an outbox can execute an entry that another copy has given up,** if no kept record shows that. The entry was abandoned offline, or a restore dropped its refusal or its void record. A later entry of its session prevents this, since it is then
  below the highest number. Without one, the cluster's bytes equal those of a history in which the entry was never sent, where it must execute. The model finds this when a program appends a refused entry again.
  Recording refusals would narrow it, but a refused write must leave no trace in the ledger.
- **Each opening of an outbox that appends keeps one row.** A backup of any opening may send its entries again at any time, which must not execute, and a disk image from just before it may send other entries, which must.
  Their IDs differ only in random bits, and recognizing n random IDs without a miss takes a number of bits proportional to n.
- **Clones of a process's memory share a session.** Their requests can be byte for byte the same.
- **The ID of an entry that 0.2.0 appended is public** once its opening has committed anything. A writer who read it in the history could [use up its numbers](../bugs/reader_decides_pending_entry_of_earlier_outbox.md), until such a session got [an owner](352-the-owner-of-a-legacy-session.md).
