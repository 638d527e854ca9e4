# 530. Every byte of a handoff

**Problem.** Five nodes on one disk saturate it at 30,000 handoffs a second, and release 0.3.0 read 1,830 bytes from the archive per handoff and replica, which nobody had explained.
**The target of a p99 of 30 ms on one disk is still missed.** The traffic turned out to be within about a tenth of what the formats and the promises need.

## Method

A temporary patch recorded the call stack of each read of the ledger and each request to the archive. The runs were

    ledgerkv bench --local --profile production --keys 8000000 --start loaded --warmup 10s --duration 130s --drain-timeout 5s

once before and once after the changes here and in [531](531-takeovers-in-an-overload.md). The machine had 60 to 140 runnable threads of other work on 32 processors. Both runs were overloaded and invalid,
with a p99 of 1.5 s before and 3.6 s after, and both passed their checks. **Only the counts mean anything,** and the second build also has other changes of this release.

## Reads

Bytes per handoff and replica, with those from the page cache. A handoff has 555 bytes of ledger, or 455 when compressed, so one pass by one of five nodes is 111 or 91.

| Source | Reader | Before | After | Least, and why |
|---|---|---|---|---|
| Archive | The check before pruning | 433 | 416 | 455: every node reads the object itself ([the loss](../bugs/shared_prune_check_discards_all_copies.md)) |
| | Read-back of chunks | 109 | 90 | 91: an attestation and the deletion of increments rely on it |
| | Read-back of increments | 107 | 87 | 91: `restorable_version` relies on it |
| | The deletion index, which was catching up with the load | 142 | 137 | 91: one member scans each record |
| | History and receipts | 254 | 247 | About that in so short a run. A key's first write is in a loaded record of 128 KB, which is hashed whole |
| | Inspections of increments; checks of the location | 42; 12 | 39; 12 | The same |
| Ledger | Uploads of chunks; of increments | 180; 168 | 142; 142 | 111 each |
| | Watchers that fell behind; the search for checkpoints | 99; 71 | 106; 91 | Near 0 without an overload. Both read the open chunk |
| | Inspections; history and receipts | 67; 60 | 60; 57 | The same |
| Store | Compaction, beside 492 and 466 written | 889 | 723 | Each input once |
| | Lookups | 1,053 | 1,060 | 820: a delete needs the row that it removes |

So the archive is read eight and a half times per byte of the ledger, of which five precede the five deletions. **No two of these passes can be one.** They run on different nodes, or at different times for a reason:
the read-back is at once, and the check before pruning must be the last thing before the deletion. The rest of the 1,830 was pruned history, which grows with the run, and the first snapshot.
Ten minutes of the full-size profile on the build before these changes had 1,313, of which about 500 were history and receipts, by subtraction.

Writes are those of [202](202-bytes-written-per-handoff.md): WAL 570, ledger 548, delta 422, compaction 492, fingerprints 44 and archive 192. Each is one copy, apart from the archive's two.

## Changes

| Change | Its own effect |
|---|---|
| A step passes its readahead to the next. Each step had discarded up to 128 KiB per run, and the next began with one unpaced read of every run: 13 MB in a wide tier | 1.81 bytes read per byte written before, and 1.55 after. In `TestStepsReadEachByteOfARunOnce`, whose steps are small, 57.7 and 29.8 MB |
| A pruned chunk's trailer is read once, its index pages are cached by their SHA-256, and so are the hashes of subtrees of 16,384 versions or more | In a model of 9 million records, with uniform versions and the reader's 128 segments: a record took 137 KB of segments in 1.57 requests, and takes 100 KB in 1.00. A receipt took 161 KB in 1.92, and takes 104 KB in 1.05. The model is deterministic. The runs above were too short to show it |
| Segments of a directory archive bypass the page cache | Not measured. They were 7 to 15 MB/s of a node's 70 MB/s of new pages, and the reader caches them itself |
| A filter's key hashes are in pooled pages, instead of one list that grows fourfold | The lists held 14 and 52 MB in two heap profiles. The pages hold 8 bytes per key of the tables in progress, or at most about 12 MB by calculation |

**Cost.** A node with an archive has up to 19 MiB more of caches, which hold the indexes of the last 15 minutes at full load, and older ones only as they are read. The buffers of a step's runs now also exist between steps.
A damaged footer in the archive is no longer noticed by a read that the caches answer. The scrub finds it, as it finds damage in any chunk that nobody reads.

**Wrong guess.** I estimated 650 KB per receipt, from the chunks on its path. The reader's cache of segments already held most of those.

## What stands in the way

With the costs of [142](142-the-disk-as-one-queue.md), these changes free about 3% of the shared disk's time, of the 25% that a p99 of 30 ms would need. In the calmer parts of both runs, the disk served
30,000 to 40,000 reads, 430 to 590 MB read, 335 to 400 MB written and 110 to 170 MB discarded per second.

| Option | Share of the disk, by calculation | Why not |
|---|---|---|
| A new chunk overwrites a pruned one | 8% | An open chunk would have a stale tail, which every reader and each earlier release takes for damage |
| Keep only the tables that lookups read in the page cache | 4 to 6% | It needs a guess at each write, evicts the recent rows that other workloads read, and gains nothing at full size |
| One read before pruning for all nodes | 3% | It lost a last copy |
| No increments while chunks fill within 4 s | 3% | The lag would have no margin for a takeover |
| Pace the check before pruning by the uncompressed size | 1% at the peaks | Not built. All nodes now read at 21 MB/s for two thirds of the time |
| The WAL as the ledger, or the ledger as the delta | 5 to 13% | New formats; see [261](261-wide-tiers.md) |

The storage packages, without lookups and the state hash, had 22% of the nodes' CPU samples in the ten-minute run, or about 100 µs. SHA-256 was a quarter of that, and each of its passes is a check or a stored hash.
Nothing else that could be dropped exceeded 2 µs, so these changes do little for the target of 300 µs.
