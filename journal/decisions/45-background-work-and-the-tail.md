# 45. Background work and the tail

Figures: `ledgerkv bench --local` for 60 s at 30,000 tx/s on an isolated 32 vCPU machine, whose ext4 has no journal and is mounted
with `discard`. Cells are p50 / p99 / p99.9 in ms.

## The problem

The p99 was 5 ms over 10 s and 8 ms over 60 s, and the p99.9 was 36. Journal 43 guessed that all five replicas compact at once.

## The timeline

An instrumented build logged each compaction, flush, seal and collection, and a script sampled `/proc/diskstats`. Each 100 ms interval
got the first class that applied. In one run, of 1.8 million requests (the p99 allows 18,000 above 5 ms):

| Class | Intervals | Median p99 | Requests above 5 ms | Above 15 ms |
|---|---|---|---|---|
| More than 80 MB discarded | 12 | 10.2 | 19,643 | 6,981 |
| Three or more nodes compacting | 57 | 4.5 | 2,381 | 0 |
| The same, and a flush | 13 | 5.4 | 1,034 | 0 |
| Flush | 83 | 5.4 | 7,613 | 138 |
| Chunk seal | 8 | 4.3 | 130 | 0 |
| A node's collection | 92 | 5.0 | 5,377 | 0 |
| None | 335 | 3.9 | 1,830 | 0 |

**The guess was wrong.** All five do compact at once, but that costs little. The cause is removal: at the 40th flush the five nodes
remove 32 deltas each, about 2.7 GB, and a compaction's inputs add a second burst. The disk serves a discard like any other request.
Removing a 16 MiB file took 3.4 ms, and a concurrent sync waited as long. Truncating it by 4 MiB, 1 MiB or 256 KiB at a time gave
that sync a p99 of 1.2, 0.6 and 0.5 ms.

Single runs that left out a cause; they skipped the check of the files, and the first two had busy neighbours:

| Variant | Result |
|---|---|
| Unchanged | 2.59 / 9.54 / 20.2 |
| No file is ever freed | 2.48 / 5.86 / 15.4 |
| The same without compactions | 2.35 / 4.89 / 7.9 |
| No file is freed, and nodes compact at 16, 20, 24, 28 and 32 sublevels | 2.37 / 5.15 / 8.0 |

## Options

Alternating, with every check:

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Unchanged | 2.75 / 9.79 / 21.8, busy neighbours | 2.38 / 6.82 / 30.2 | 2.43 / 8.57 / 37.9 |
| `internal/trash` (kept) | 2.24 / 4.80 / 8.1 | 2.33 / 4.99 / 7.8 | 2.33 / 5.15 / 11.4 |
| The same, and nodes compact at 18, 20, 22, 24 and 26 sublevels | 2.33 / 4.96 / 8.0 | 2.33 / 4.96 / 7.7 | 2.51 / 5.66 / 10.7 |

Different thresholds did separate the compactions, and gained nothing. Saturation (`--rate 0 --duration 16s --keys 200000`, without the
check of the files) gave 124,582, 132,037 and 136,514 tx/s without the trash, and 134,968, 135,466 and 139,294 with it.

The trash wraps the node's file system, since deltas, tables and bases are hard links to one file and any of them can be the last.
It also covers WAL segments and pruned chunks. Not built:

- **Unlinking at once and truncating through a descriptor** needs no directory. But a killed node would free its whole backlog while it
  closes its descriptors, among which are its clients' sockets.
- **Spacing whole removals** still blocks the disk for 3 ms per delta, and four times that for a large table.

Truncation would corrupt what a reader of a removed file sees. A file is therefore truncated only if it has one link and the kernel grants
a write lease, which proves that no other descriptor exists. The cost is disk space for about 20 s; below 4 GiB free, nothing is deferred.
A file system without online discard was not measured, and probably gains less.

## Without instrumentation

Alternating, with every check. The later commit also has all other changes of that hour.

| Commit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0416114, without the trash | 2.59 / 13.2 / 29.4 | 2.53 / 11.5 / 52.2 | 2.40 / 13.1 / 55.8 |
| 93114f5 | 3.02 / 8.96 / 13.4 | 2.21 / 4.74 / 7.5 | 2.32 / 5.09 / 9.3 |

The run with a p99 of 8.96 waited 80 s for the hypervisor, and all others at most 9 s.

## What remains

Flushes and collections cause most of the remaining waits above 5 ms. Nearly every interval with a p99 of 20 to 45 ms has both. In one
trace a collection's mark phase took 45 ms, where about 8 is usual, with little more CPU time than usual. Why it waited was not found.
