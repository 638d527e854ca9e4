# Backup, restore and recovery: how state enters a new ledger

## Problem

A restore must start a new ledger that names its parent. Everything else in the product assumes that a ledger starts at
version 1 from the empty store: catch-up, the archive, `audit verify`, `audit replay`, history links, the chain of trust.

## Options

| Option | For | Against |
|---|---|---|
| Keep the ledger ID and truncate | Nothing to build | Two signed histories under one set of keys; old nodes can rejoin; the archive's names collide |
| Continue the parent's versions and tree, with a genesis record at version P+1 and the snapshot as the first store | Restore time is the download. Keys keep their transaction IDs, so `If-Match` survives | "Version 1" becomes a parameter in the node, the archive and every verifier. A replay needs every ancestor forever. The store's rows name the ledger ID |
| Copy the state as transactions of 1,000 keys | Fewer records | A key's old ID is lost, so only a full replay of both ledgers can check the copy. A receipt discloses 999 other keys |
| Copy the state as one transaction per key, with the old ID as its client ID (chosen) | No new record kind. The new ledger stands alone, and catch-up, pruning and replay are unchanged. The sum of the keys' old entry hashes is the parent's digest, so `audit verify` checks the copy in constant memory | Restore time grows with the key count. Every key gets a new ID, so a condition on an old one fails once |

The second option is the faster product, and is what to build if the restore time below is too long. I did not build
it for comparison.

## Terms

"The highest term seen, plus a margin" fails twice: the parent may have run on for a year after the backup, and two restores
of one backup would issue the same IDs. The first term is the Unix time in milliseconds instead, raised if a record has a later
time or a higher term. It costs five more bytes per record and per row. Since the restored records take that whole term, "is this
ID an ancestor's?" and "is this record restored?" are one comparison each.

The Go client ordered its session token by version alone. After a restore versions fall, so it would have kept the old token, and
session reads could have gone backwards. It now compares the term first.

## Request IDs and old statuses

The request table and the term ranges are copied as store rows, so they reach an empty node with the deltas. For the records
between the snapshot and the restored version, the ledger has the request ID but not the conditions, and so not the fingerprint.

| Option | Result |
|---|---|
| Mark these requests expired | Safe, but a terminal learns nothing about a write that did commit |
| A fingerprint that matches everything | A reused number with other content would be answered `committed` |
| A fingerprint of the writes alone, compared only after the usual one differs (chosen) | The first outcome; other writes still give `request_conflict`. No work on the commit path |

Refusals in that range are in no record and are forgotten. A recovery replays the WAL and keeps them.

## Backup transport

Streams would need their own revocation check, write deadlines and resumption. Pages of 1 MiB get all three from the ordinary
request path, and the client sets the pace. The client receives frames and computes the chunks, so it can change nodes at any
version. Snapshots are staged as hard links by the archiver's code; a pin would retain every delta of an hour-long transfer.

My first design buffered records until a checkpoint covered them. A restored ledger has its whole state before its first
checkpoint, so the buffer is bounded at 128 MiB, and the result counts only if a later checkpoint covers what was released.

## Recovery

The survivors' commit indexes lag the acknowledgements: in two runs of the test, 7 and 4 records were in the WAL only. So the whole
log of the most up-to-date survivor is kept. A survivor with an older term can still hold a suffix that a later leader committed (figure 8 of
the Raft paper); nothing on the survivors decides that, so it is reported. `wal.Open` and `chunkstore.Open` repair what they open, so
both run on copies. Even the lock is queried and not taken, because taking it truncates the file.

## Measurements

One run each on a shared 32 vCPU machine, so the times are indications only. One node, keys of 26 bytes with values of 128.

| Command | Keys | Time | CPU | Peak RSS |
|---|---|---|---|---|
| `backup`, first, 304 MiB | 1.0 million | 7.9 s | 5.6 s | 320 MiB |
| `backup`, second, 1.1 GiB | 4.0 million | 25.6 s | 14.6 s | 312 MiB |
| `backup` of the restored ledger, 1.4 GiB | 4.0 million | 36.7 s | 19.7 s | 574 MiB |
| `restore` | 1.0 million | 9.4 s | 13.3 s | 136 MiB |
| `restore` | 4.0 million | 28.8 s | 54.4 s | 227 MiB |
| `recover --dry-run` | 4.0 million | 0.9 s | 1.6 s | 72 MiB |

Those restores ran on one goroutine. Encoding, applying and flushing now overlap. `BenchmarkWriteNewLedger` with 1.5 million keys,
alternately on the same loaded machine, gave 6.2, 8.4 and 7.7 µs per key before, and 4.2, 3.4 and 3.0 µs after. 200 GB of such
keys would still take over an hour, besides the download. That size was not run.

My first crash test proved nothing: the rate limit's burst of 1 MiB let the whole backup finish before the first crash. The test now
stops the backup in each phase, and requires the message of the restart.

The second backup reused no table: the
state had grown fourfold with random keys, and compaction had rewritten all of it.
