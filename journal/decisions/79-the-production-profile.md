# The production profile as the benchmark

## Problem

The headline of 0.1.0, a p99 of 5 ms, came from 0.15 GB of state without TLS. With 2.6 GB, TLS and a memory limit, runs made by hand
gave 32 to 5,300 ms. No command reproduced those, and nothing said where a commit's time or bytes went.

Every run below shared 32 cores with other work, at a load average of 40 to 160. The byte counts are usable. The times only show
orders of magnitude, and the profile marked every one of these runs invalid because its generator lagged.

## Check during the run, or after it

The plan was to verify and discard archived chunks during the run, as the soak does. I rejected it before building it:

- A history read of a uniform key ends at its record of the load, in the oldest chunks. Discarding them breaks history reads.
- The checker reads every replica's chunks. Those pages would be charged to the generator, which is a free cache for the nodes,
  and the reads would compete for the measured disk.

So every check of files follows the window, and the archive keeps the whole ledger. The cost is disk: about 11 GB for ten minutes
(extrapolated from 390 B of ledger per handoff, the documents and the load). At full size, the cluster held 41 GB 15 s after the load, and the
checks took 32 s. The history takes 64 B per handoff in the generator.

The soak's record stream is reused. It replays the ledger once, and each read is compared with the state as the replay passes its
version. A scan at one version keeps only a count and an order-independent sum over key, writer and version, so 30 million scanned
keys need no memory. Release 0.1.0 has no such scan. There each returned key is checked at its page's version, and an omitted key is not detected.

## Events

An event's index is its sequence number, and its ID is a 42-bit Feistel permutation of that. So the oldest event is a counter, no
key is used twice, and a key parses back to its index. A multiplicative permutation is simpler, but it visits blocks so evenly that
an LRU cache would hit less often than for random keys.

## The cache limit

A fixed cgroup limit gives a node with a small heap a large cache, and kills one with a large heap. Every 20 ms the limit is
therefore set to the group's memory other than page cache, plus the allowance. I had planned to follow anonymous memory alone. In
one run the groups held 250 to 420 MB that was neither anonymous nor cache, against an allowance of 110 MB, so that would have left no cache at all.

| Run, cgroup version 1 | Limit, MB | Store's cache | Page cache: mean | Peak |
|---|---|---|---|---|
| 1.5 million keys, a follower wiped | 75 | 5 | 59 | 63 |
| 1.5 million JSON values, cold start, leader kills | 221 | 10 | 200 | 205 |
| 16 million keys | 805 | 82 | 715 | 725 |
| Release 0.1.0, 4 million keys, one node | 201 | 134 | 58 | 62 |

Version 2 was tested only against files that imitate it.

## What failed

- The wait for a stable debt first let each terminal send its whole backlog. On an overloaded cluster that never ended, and the run
  failed after 90 s without figures. Terminals now drop the backlog of that unmeasured phase.
- 4,204 principals took 25 s with 64 concurrent requests. Changes of principals commit one at a time, so concurrency gains nothing.
  Four requests at a time, all to the leader, took 9 s.
- History reads first took the 1,000 most popular keys, which stay cached. They now follow the run's distribution.
- The load writes 500 containers per record. A history read authenticates a block of 64 records, which was then 5 MB. At 16 million
  keys and 5,000 handoffs a second, the nodes read 640 MB/s of ledger and the device 1.1 GB/s. I tried 16 containers to a record. On
  one node with 3 million keys, one run each, that cut ledger reads from 102 to 59 MB/s, and the load took 17 s instead of 13.
  I reverted it: users who load in large transactions pay the same cost, so the benchmark should show it and the node should remove it.
- `runtime/trace` compares its writer with `==`. A writer that was a struct with a function field ended the node. The API test found it.
- With one node, the comparison of replicas failed the run after its measurement.

## Not built, and open

- Reusing a loaded cluster. A template is a second copy of five WALs, stores and ledgers, which the disk did not hold.
- The test for a stable debt sees 20 s. A compaction cycle of minutes can pass it in mid-cycle, so only the full ten minutes
  give a steady-state figure for compaction bytes.
- On one node, 100 receipts a second added about 110 KB of ledger reads each, and 100 history pages about 140 KB each. These are
  differences between single runs of 10 s, at 2,000 handoffs a second, where documents are a large part of the ledger.

## The first command

`bench --local` without `--rate` now runs for 20 s, and below 20 cores it offers 750 handoffs a second per core. Pinned to two
cores, it ended after 31 s with every check passed.
