# Bytes written per handoff

**Problem.** The target is 1,700 bytes per handoff and replica, also at 200 GB. Release 0.2.0 measured 2,566 at 2.4 GB. **The target is missed**, and no option below reaches it.

## Where the bytes go

The store's rows come from the [scale model](../../docs/internals/store.md#writing), which now has the profile's deletes and counts each tier. The others are calculated for 30,000 handoffs and 600 syncs a second
from the counts in [201](201-a-smaller-wal-frame.md). Two documents a second add 70 bytes to the WAL, the ledger and the delta. The archive's share is from one run, which gave 189.
No run of a cluster has confirmed these sums. The model is in a steady state, whereas a short run has compacted less.

| Destination | 16 million keys: before | Now | 1.2 billion keys: before | Now |
|---|---|---|---|---|
| WAL | 740 | 608 | 740 | 608 |
| Ledger | 555 | 555 | 555 | 555 |
| Delta | 473 | 437 | 477 | 440 |
| From the first tier | 348 | 317 | 368 | 334 |
| From the second | 360 | 322 | 344 | 310 |
| From the third | | | 347 | 310 |
| Request table, into the bottom run | 66 | 61 | 58 | 54 |
| Archive | 190 | 190 | 190 | 190 |
| Sum | 2,732 | 2,490 | 3,079 | 2,801 |

The WAL's gain is that of 201. The store's comes from no longer writing fingerprints to tables.

The WAL, the ledger, the archive and the documents' delta take 1,423 bytes. That leaves 277 for the store, and one copy of a handoff's rows takes 310.
So 1,700 needs the WAL and the ledger to be one file, which [15](15-prefetch-location-and-single-write.md) examined, and also at most two copies in the store.

## Fewer rewrites

| Option | Saves | Cost | Verdict |
|---|---|---|---|
| 128 runs per tier; the variant `wide-tiers` | One rewrite | Three to four times the runs | Measured, and not the default |
| The ledger as the snapshot's delta | One copy less its index: about 300 bytes, by calculation | A new snapshot format | Not built |
| A lower ratio of the bottom run | 155 bytes at a ratio of 0.5, by calculation | Half of the live state more in space | Not built |

These are single runs of the model on a busy machine, so the times are rough, and all of its reads are cached. The full-size pair still had fingerprints in its tables.

| Keys; runs per tier | Compaction, bytes per handoff | Runs | Get, µs | Short scan, µs | Open, ms |
|---|---|---|---|---|---|
| 16 million; 32 | 700 | 30 | 7.3 | 75 | 13 |
| 16 million; 128 | 390 | 128 | 10.2 | 291 | 27 |
| 1.2 billion; 32 | 1,117 | 72 | 24 | 869 | 190 |
| 1.2 billion; 128 | 727 | 209 | 26 | 1,343 | 239 |

Every scan and every condition on a prefix reads a block of each run that holds its keys. At full size, wide tiers would add about 30 uncached reads to each.
With the disk costs of [142](142-the-disk-as-one-queue.md), the profile's 50 pages a second would then take 1.2% of a disk, and the saved rewrite frees 1.4%. So I expect no gain in the commit wait with a disk per node.
Five nodes on one disk should gain. Its steady state takes over four minutes to reach, and no cluster was run for that long. A node could also choose its width from its rate of scans.

## The ledger as the delta

The design would keep the last 32 snapshot intervals as an index of ledger offsets, and write their rows once, as one run of 600 MB. A snapshot would be a base, linked chunks and small deltas of the request table.
It replaces the first tier, so it adds no runs, which is its advantage over wide tiers. The two gains do not add at 200 GB: that run is 1/333 of the store, so two more merges remain.

It would give about 2,200 bytes at 16 million keys and 2,500 at full size. Everything that opens a state from snapshot files would have to read chunks: the state hash, catch-up, the local rebuild, scans as of a version, backup and restore.
A restart would replay up to 32 intervals or need the index on disk, and pruning would wait for the window. I judged that risk too high for a gain that still misses the target.
