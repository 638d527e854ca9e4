# Outbox copies, restored retries and three smaller faults

## Copies of an outbox

A request ID was derived from the batch, when the entry was sent. A copy formed other batches, or drew another client ID, and so repeated shared entries.
Its new entries reused the original's numbers, and an equal transaction got the original's outcome. Only the last option was built.

| Option | Verdict |
|---|---|
| Refuse a directory with another inode | It misses disk images and restores in place, and refuses a harmless move |
| Claim each batch in the cluster with a nonce | A stream continues after `request_conflict`, so each handoff needs a second round trip. A claim that is always refused also needs the right to read |
| Claim once per process | It misses a copy that was made while the original kept running |
| A new client ID per process | Each start adds rows that the cluster keeps for ever |
| Store the ID with the entry, with a number made of the time and random bits | Chosen. It adds no request and no sync |

The request number is no longer the sequence number, and exceeds 2^53. Handlers must recognize a repeated result by it: the earlier advice, to ignore
a sequence number that is not higher, would drop the results of new entries after a restore.

The principal and the ledger's tag are unknown to an offline append, so the batch still chooses them. The inode guards those two. docs/reference/outbox.md lists what remains undetectable.

## Conditions of a retry after a restore

A true retry always got the right answer. A request that reused an ID with the same writes and a false condition was told `committed`, for puts and deletes as for additions.
Storing a fingerprint in each record would change the ledger format and miss old records. The entry node now evaluates the conditions just before the record:
from the record itself for written keys, and by a read with `as_of` for others. If all held, executing this request there gives exactly that record.
The cost is that a conditional retry of a transaction from before a restore reads the ledger, and gets a timeout while a necessary archive is unreachable.

## The others

- An abandonment had only its unsynced acknowledgement. Syncing that would leave the time during the handler, so it is now a record that is synced first.
- Resolving a time now takes the keys and authorizes them. All five routes with a time had the fault. A receipt must read its record to learn the keys, but proves it only after the check.
- `Result` holds its sums as a sorted string. A pointer would compile too, but the results of two attempts would then differ.
