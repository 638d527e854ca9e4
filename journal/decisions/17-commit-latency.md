# 17. Commit latency and throughput on one host

All figures: five nodes and the load generator on one 32 vCPU virtual machine with one disk and a shared host,
`ledgerkv bench --local`, 4,000 terminals. Every run passed its checks. The host's noise is large: identical runs
gave a p99 of 4 to 12 ms. Exploratory figures are single runs; journal 19 has the alternating comparison.

## The problem

The baseline had p50 4.5 ms and p99 18.6 ms at 30,000 tx/s, and saturated at 77,000 tx/s with 252 µs of CPU each.

## Roofline

| Resource | Limit | Use | Bound |
|---|---|---|---|
| Disk bandwidth, shared by five replicas | 0.9-1.1 GB/s | 5.5-6.3 KB per handoff | 145,000-200,000 tx/s, if the bytes cost no flushes |
| Disk flushes, served one at a time | about 13,000/s | five per batch | a sync takes 0.33-0.5 ms when all five ask at once, 0.11 ms alone |
| CPU | 32 vCPU | 170 µs in the nodes and 42 µs in the generator at saturation | 150,000 tx/s with every vCPU fully used |
| Waking a process on an idle vCPU | 40-100 µs | seven per commit: generator, entry node, leader, follower, leader, entry node, generator | 0.3-0.7 ms |

A commit thus needs about 0.4 ms of sync, 0.5 ms of wake-ups, 0.3 ms of work and, under load, half a batch interval
of 0.35 ms: about 1.5 ms at the median.

## The first guess was the disk

It was wrong. With the data on tmpfs the p50 was still 2.8 ms and the p99 10.2 ms. Timestamps at each hand-over gave,
in µs at 30,000 tx/s, after the first tuning:

| Step | p50 | p99 |
|---|---|---|
| Prefetch, with `pebble.Get` | 86 | 1,353 |
| Loop round that evaluates and proposes (from the WAL's queueing time) | about 300 | 800 |
| Send queue on the leader, per hop | 115 | 480 |
| WAL write and sync, follower | 498 | 1,389 |
| Propose to commit | 1,220 | 2,338 |
| Reply to the HTTP goroutine running | 136 | 691 |
| Whole request in the entry node | 3,039 | 6,865 |

So the time was spread over scheduling, and the tail came from garbage collection, page faults and prefetch.

## Attempts

| Change | Before | After | Kept |
|---|---|---|---|
| Filters in memory, hash memtable, fewer compactions (journal 13) | 77,000-80,000 tx/s | 103,000-106,000 | yes |
| Generator on 4 processors instead of 32 | its CPU 131 µs, p50 3.4 ms | 70 µs, 3.0 ms | yes. It is the measuring instrument, so the baseline is rerun with it |
| Nodes on 8 processors instead of 32 | p99 10.5 ms | 7.1 ms | yes |
| Nodes on 4 processors | p99 7.7 ms | 27.5 ms | no |
| Nodes on 12 processors, at saturation | 103,000 tx/s | 94,000 | no |
| Replies before the next batch is evaluated (three runs each) | p50 2.56, 2.61, 2.51 ms | 2.80, 2.08, 2.11 | yes |
| `GOGC=600` instead of 200 (three runs each) | p99 12.1, 8.0, 5.3 ms | 8.8, 10.8, 7.7 | no. Fresh pages cost more than collections: one huge-page fault stalled the loop for 7-8 ms |
| Sleeping after each piece of bulk writeback | p99 10.6 ms | 10.1 ms | no. Within the noise, and it halves bulk bandwidth |
| Replicas take turns to flush (three runs each) | p99 4.9, 4.9, 4.0 ms | 6.3, 5.0, 6.3 | no; `staggered-flush`. A first single run had shown 3.8 against 5.3 ms |

Each kept measure of `internal/host`, and the group-commit policy, was then changed alone
(`experiments/variants`; three alternating runs of 7 s, p50 / p99 in ms):

| Variant | Run 1 | Run 2 | Run 3 | CPU µs |
|---|---|---|---|---|
| Product at that point, with a direct WAL | 2.75 / 7.23 | 1.90 / 4.08 | 1.97 / 4.13 | 371-414 |
| One partial batch in flight | 2.81 / 6.37 | 2.21 / 5.70 | 2.10 / 4.06 | 362-405 |
| Propose at once | 1.98 / 5.02 | 1.70 / 4.29 | 1.81 / 4.42 | 472-487 |
| Buffered WAL | 2.53 / 5.66 | 2.22 / 4.51 | 1.97 / 3.95 | 370-406 |
| No paced writeback | 2.13 / 4.80 | 2.46 / 5.76 | 2.21 / 6.43 | 384-410 |
| No huge pages | 2.30 / 9.86 | 2.81 / 7.01 | 2.16 / 5.50 | 395-430 |
| 32 processors | 2.17 / 6.24 | 2.46 / 8.83 | 2.19 / 5.09 | 402-425 |

The ranges overlap, so only the direction is known. Huge pages, eight processors and pacing each had a lower median p99,
by 1.6 to 2.9 ms. Proposing at once lowers the p50 by about 0.15 ms for a quarter more CPU and the same p99, so the limit
of two partial batches stays. At low load no batch waits under either policy: 3,000 tx/s gave 1,800 batches a second.

Direct I/O for the WAL was a wrong guess. One early pair of runs (p99 15.4 against 11.9 ms) favoured it, but the first of
them had a busy host. Repeated, it gains nothing, and it kept a lagging follower's entries out of the page cache. With
100 ms fsyncs the leader then read them from disk on its loop, missed heartbeats and was deposed (journal 18). The WAL is
buffered again (`direct-wal` is the variant), and entries that left its cache are read on another stage.

## net/http and encoding/json in the running cluster

Saturation on an isolated machine, 200,000 keys, three alternating runs of 3 s, after the changes of journal 32:

| Build | tx/s | CPU µs, all nodes |
|---|---|---|
| Product: fasthttp and its own decoder | 140,745; 139,672; 153,346 | 125; 125; 117 |
| `net-http` | 139,353; 113,787; 139,853 | 137; 150; 138 |
| `encoding-json` | 140,353; 124,988; 140,804 | 135; 142; 134 |

Either would miss the target of 130 µs.

## What remained

Journals 32 and 33 continue from here, and refute some of the guesses below.

At saturation, 170 µs per handoff over five nodes divide as follows.

| Part | µs | Floor |
|---|---|---|
| HTTP and JSON, once | 47 | 26-31 for raw TCP with one request per connection |
| Store: apply, delta, compaction, five times | 37 | |
| Prefetch on the leader | 24 | |
| Go scheduler | 19 | |
| The loops: forwarding, sequencing, Raft | 14 | |
| Peer transport | 11 | |
| Ledger and Merkle tree, five times | 7 | |
| WAL, five times | 5 | |
| Collection and other | 6 | |

At 105,000 tx/s the disk carried 860 MB/s, and 21 vCPUs were busy. The leader's loop was occupied 75-83% of the time,
and its 32 prefetch workers always, though they used only 2.3 cores: they wait for a processor, or for the store's lock
during apply. No single change reaches 120,000 tx/s. The next steps would be prefetch reads that take no lock, one task
for several forwarded messages (now two requests per task), and fewer bytes per record.

At 30,000 tx/s the nodes use 360-390 µs per handoff, over a quarter of it in the scheduler: nearly every request is
forwarded alone and wakes four threads. Holding forwards for 250 µs would save an estimated 25 µs of CPU and add 0.1 ms
of latency, so it was not built.

A linearizable read on a follower waits for that follower to sync and apply the commit index, so beside 30,000
writes a second its p99 follows the writes' p99.
