# Retention and delete by prefix

## Problem

One event per handoff fills 200 GB in 12 hours. Removing it with an ordinary delete costs a lookup that reads the disk, about 70 bytes of ledger on every replica, and a tombstone.
A policy must remove 30,000 keys a second without those, at the same version on every replica.

Hiding rows is easy: a replicated **cut** (prefix, version) makes every put at or below it absent, and compactions drop them. Two things are not.

1. **The state digest** is a sum over the live keys. Removing keys without reading them leaves their sum unknown.
2. **A history** starts at the key's row or at the deletion index. A dropped row is in neither.

## The digest

Only the last option was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| The digest keeps removed keys for ever | No replica can then compare its rows with the digest, which is the scrub's only local check. The key count would be wrong too |
| Keys under a policy are in no digest | They are most of the state. The digest is also what tells the leader that an entry node has diverged ([190](190-lookups-on-the-entry-node.md)) |
| A sweep reads key ranges, and a record states the sum of each | Events are spread over the key range. To be at most 10% late it must read ten times the write rate, 300,000 rows a second |
| Read the due puts from the ledger, and look each up | 30,000 random reads a second, which is the cost to avoid |
| Stamp each put with its expiry time | A policy of `6h` that was meant as `6d` could not be corrected for the keys that exist |
| **Buckets: per policy, the sum of the live keys of each 1/64 of the duration** | Chosen. A put's hash is computed anyway, and a replacing write already carries the old hash and version |

The cut's record states the sum, as a write states its replaced hash. `audit verify` thus stays stateless and parallel, and needed no change. The record is a write of a system key and no new kind,
so snapshots, restores, standbys, receipts and the search for an earlier value already handle it. The leader writes it itself: a worker's request would carry a sum that a speculative write may have changed.

## Delete by prefix, and the keys from before a policy

The starting point was one mechanism for both features, in which a delete by prefix moves the cut to the present. **That fails for every key that was put before anyone knew that it would be cut.**
Such a key is in no bucket, so its sum needs a scan at one version, of up to an hour, that survives restarts. Worse, its put is not in the deletion index, whose runs are a function of their own range of records.
Indexing it later means reading the ledger from its start, which grows with the ledger's age.

Both therefore use ordinary deletes, each on condition of the put that a scan saw. Rules, rights, watches, histories and both verifiers then apply unchanged. The price is a ledger write per key, once, and that
a delete by prefix is not atomic. A put under a policy has the flag `expires`, which makes the deletion index list it like a delete, at the same 16 bytes.

A cut waits until that backlog is gone. "Every row at or below the cut is dead" then holds without exception, so a compaction may drop such a row in any tier, although that uncovers older rows of its key.

## Smaller decisions

| Question | Decision |
|---|---|
| A key expires between its lookup and the evaluation | Each lookup's result carries its version, which adds about 4 bytes to a condition's finding. A rollback at each cut would have been simpler, and a pause every 250 ms under a short policy |
| A policy on `hold/` or `container/` | Refused if it overlaps a rule. A hold would lapse, or a held container vanish, without a write that names a principal |
| A paged scan meets a cut | Rows stay until the next cut, and the scan passes the cuts of its version to the store. An older scan reads the dropped puts from the ledger |
| The cuts of an old version | The deletion index also lists the writes of the cuts. Following their links would take 100,000 reads for a year |
| A put with a wide time bound | It counts as put at the end of the bound, until a later put has a narrower one |
| Watches | No event. One per key would be the per-key cost again |

## Measurements

All are from a shared 32-core host with a load average of 30 to 230, so none is a timing of the release.

`bench --local --profile production --keys 400000 --cache-fraction 0 --hold-rule --retention 20s --start loaded --duration 180s`, one run, which passed every check. It offered 30,000 handoffs a second, and
5.35 million committed, 27,919 a second within the window. The cluster fell seconds behind twice (p50 1.8 s over the run), while other work shared the host and its disk. No run without retention was made
beside it, so its waits say nothing about retention. The state would otherwise have grown to 5.7 million keys. The figures are the highest of any node in each 10 s.

| From second | 10 | 40 | 70 | 100 | 130 | 170 |
|---|---|---|---|---|---|---|
| Keys, thousands | 823 | 724 | 832 | 1,055 | 820 | 632 |
| Store, MB | 358 | 443 | 527 | 608 | 591 | 608 |
| Retention lag, s | 7.15 (the backlog) | 0.15 | 0.10 | 0.09 | 0.03 | 0.15 |

The store stayed between 591 and 608 MB for the last 80 s. That is several times its live rows, because it includes the documents, and rows that wait for the horizon and for a sweep. A large state was not measured.
At 2,000 handoffs a second, one run each with 13 leader kills and with 13 follower wipes passed every check.

Three nodes of `ledgerkv dev`, keys of 17 bytes with 128-byte values, one run each. The times include the start of the command, about 25 ms.

| Operation | 10 keys | 1,000,000 keys |
|---|---|---|
| `delete-prefix` | 0.04 s | 19.7 s |
| A backlog that is due, with no other traffic | 0.4 s | 5.6 s |
| `retention set` to a duration that all keys have passed; one record had removed them at the next request | 0.04 s | 0.04 s |
| The first scan of the emptied prefix on a node, and later ones | 0.04 s | 0.22 s, 0.03 s |
| A count as of a version before that cut | 0.03 s | 1.0 s |

Without a policy, `BenchmarkSequencer` took 2.72 to 3.14 µs per request before the change and 2.60 to 3.05 µs after it, with the same allocations (five alternating runs, messages of 8 requests).
`BenchmarkApplyWrite` gives a replica 7 ns per write without a policy, 0.4 µs under one, and 2.4 µs under the last of 64 (one run).

## What failed

The backlog, twice. Its first version committed one transaction of 499 deletes at a time. On an overloaded host it removed about 100,000 of a million keys in 140 s, while the cuts waited and the state more than doubled.
Eight transactions at a time reached 180,000 keys a second on an idle cluster, but only about 550,000 keys in the same loaded run, beside a disk that another benchmark saturated.
Such transactions are bulk requests, whose guaranteed rate is about 15,000 conditional deletes a second. A pass now switches to small transactions whenever it has deleted fewer than two keys for each that was added.
In a third such run, again overloaded and with four elections, the million keys took about 100 s. That is still below the rate of the puts, and the state peaked at 4.6 million keys before it fell to 1.9.
Whether a backlog keeps up with 30,000 puts a second on an idle host is not measured.

I also expected delete by prefix to be the easy half of one mechanism. It is the half that a cut cannot do.

## Not built

- **Cuts that do not wait for the backlog.** A cut would need a lower bound, and a compaction would have to leave a delete in place of each dropped row.
- **Freeing the space of an idle store.** Compactions follow the writes, so a store without any keeps its expired rows, as it does deleted ones. A cut could grant them credit for its bucket's size.
- **An item for the expiry in a history,** which would need the version of the cut that removed each put.
- **Freeing the slot of a removed policy.** No replica knows when the others have dropped its rows.
