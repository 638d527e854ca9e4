# The disk as one queue

[141](141-lookups-without-blocked-threads.md) has the method, and the p99 after each group of changes.

## Roofline

The virtual disk serves one request at a time. The costs are from `fio` and from timed truncations, and the shares are computed from the traffic of five nodes on the production profile.

| Work | Cost | Traffic before | Share of the disk's time |
|---|---|---|---|
| Reads of 4 KiB | 7-9 µs | 35,000/s | 25-33% |
| Writes to new blocks | 0.89 ms/MB | 290 MB/s | 26% |
| Reads of 64 KiB | 0.62 ms/MB | 400 MB/s | 24% |
| The WAL, which overwrites, and its syncs | 0.54 ms/MB | 90 MB/s | 10-16% |
| Discards | 0.1-0.3 ms, and 0.27 ms/MB | 290 MB/s | 6-15% |

So the disk was saturated, and every burst stayed in its queue. The same sum is now about 75%. A commit waits for that queue about six times: once for its read, and three times for each of one or two syncs.
Each document adds 5 MiB of WAL at once, twice a second, which alone delays more than 1% of the commits by several milliseconds. A p99 of 10 ms is therefore out of reach on one such disk.

## Changes

| Change | Its own effect |
|---|---|
| A new table overwrites a removed one of its kind | Discards fell to 15-60 MB/s over 8 s samples, and the removal of a base no longer frees 12 GB within 10 s |
| The ledger is written back in 128 KiB, and a document over several calls | Requests of 256 KiB or more fell from 77 to 3 MB/s of the ledger's writeback |
| The trash waits for a file's last reader, and the directory archive truncates too | Before, one run had eight intervals of 100 ms with 60 to 230 MB of discards, and a p99 of up to 105 ms in them. The listed intervals of later runs have at most 30 MB |
| A sweep's speed follows its tier's runs linearly from the sixth, and its pacing follows the interval of ingests | A minute after a load of 16 million keys, the first tier had 29 runs instead of 111 |
| Flushes, compactions and paced transfers pause while a WAL sync is 1.5 times the mean | Switched every 3 s within one run, the p99 per 100 ms had a median of 26 ms and a p90 of 46, against 29 and 59 |
| A scan opens a table when it reaches it | Two runs had read 1,100 bytes per handoff for the scan instead of 90, and no later one did. I inferred that each page loaded a document from every run |
| Compaction inputs bypass the page cache, and consumed tables leave it | Not timed alone |
| The scrub takes only spare bandwidth beyond its deadlines | 282 to 190 bytes per handoff |

**Wrong guess:** that smaller truncations would be gentler. Steps of 256 KiB took nearly as long as those of 1 MiB, and the mean sync rose from 1.9 to 2.4 ms.

**A bug on the way.** Two changes that each passed their tests gave a reused table a writeback size of 0, and its write never ended. No test had combined the trash with the paced file system.

## The scale model

The model of [80](80-the-storage-engine.md), which had no fingerprints then, on commit 96a07ec and a busy host:

| | Compaction, bytes per handoff | Delta | Disk over live state | Runs | Get, µs | Short scan, µs |
|---|---|---|---|---|---|---|
| Then | 1,002 | 341 | 1.31 | 95 | 23 | 590 |
| Now | 1,147 | 375 | 1.40 | 67 | 18 | 273 |

## Not built

- One tier of 128 runs would save 7% of the disk's time at 2.4 GB, by calculation. It would triple the cost of a lookup and of a short scan, and save nothing that matters with one disk per node.
- Reusing pruned chunks would save 8%. A chunk's size is part of its format, and a file cannot shrink without freeing its blocks.

## JSON values in the store

One core, 7,200 custody events, with 16 bytes per row assumed for the key and the header:

| Block | Size | Decompression per block, µs | Encoding per row, µs |
|---|---|---|---|
| 16 KiB, Zstandard; kept | 28% | 25 | 2.6 |
| 8 KiB | 31% | 15 | 2.7 |
| 8 KiB with a dictionary per table | 27% | 19 | 3.1 |
| 16 KiB, digits apart as in the archive | 24% | 16 | 3.3 or more |
| 8 KiB, digits apart, with a dictionary | 23% | 11 | 3.4 or more |

The machine was busy, so the times are rough. Fingerprints and filters add up to 4.5 points. Under steady handoffs half of the rows again are superseded, so no row of the table keeps the whole store
within a third of its live bytes. Only more frequent merges would, at twice the writes.

## The final runs

[docs/performance.md](../../docs/performance.md) has the second of two ten-minute runs. The first, on d36d5d8 with 6% of steal time, had a p50 of 22.5 ms, a p99 of 4,522 ms, one commit gap of 4 s and one election.
It filled 68.9 of the disk's 69 free GB, and its logs were lost. I inferred that the five pools of reusable files were freed at once when space ran low, so f292b6e shrinks a pool as the disk fills.
The second run had more free space and 3% of steal time, so it does not prove that cause. Its 10 s intervals had a p99 of 26 to 82 ms, except for three with 171 to 236, which were not profiled.

A sorted bulk load leaves 45 to 85 runs in the first tier. With Zipf keys, the p99 fell to 15-33 ms once they were merged, after 30 s. Those runs hardly overlap, so the next thing to try is to join them without rewriting them.
