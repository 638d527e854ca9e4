# Large state

This supersedes the level sizes of journal/13.

## Problem

A cluster holds 200 GB in 1.2 billion keys. Nothing had been measured beyond 3.5 GB, and no disk here holds 200 GB.

## Method

- **`bench --dataset`** loads keys whose values depend only on the key, and each run restores what it wrote, on condition
  of the last acknowledged value. So one load serves many runs, and the generator remembers only the keys that it wrote.
  Rejected: a disjoint subset of keys per run, which fits in L0 and flatters the cache. Event keys get a prefix per run,
  which understates their compaction.
- **A scale model** (`go test ./internal/store -run - -bench ScaleModel -benchtime 1x`) divides keys, flushes, tables and
  levels by 128. It has the table count and the amplification of 1.2 to 1.5 billion keys, after an hour of uniform writes.

## What grew with the state

| Finding | Change | Effect |
|---|---|---|
| Open read every filter and index: 2.4 GB of filters at full size | Tables open in parallel; filters follow in the background, 2 MiB at a time | Model: 618 to 206 ms, on different machines. Its filters are 128 times too small |
| Removing a base freed a minute of compaction output inside a flush | The flush renames it; a goroutine frees it | Not measured alone |
| Without cgo the block cache is on the Go heap, but the heap limit excluded it | The limit includes it | A 4 GiB budget: 3.2 GiB resident, 15 collections in 40 s. The fault was found by reading |
| The scrub's Pebble snapshot keeps overwritten values, for 7 hours or more at 8 MiB/s | The rate rises to cover the store in an hour | Estimated extra space: 45% to 16% |
| A wide scan after a pause indexed the whole memtable | It selects only one page of keys | 27 ms to 2.4 ms |
| Making a base links every table | None | Model: 201 ms against 17 ms for other flushes, at 4,705 tables. It is beside the commit path, every 54 s |

## Levels

Compaction bytes per handoff in the model; a delta is 339 B. Single runs.

| Level multiplier, Lbase MiB | Bytes | Peak disk / live | Load of 40 million keys |
|---|---|---|---|
| 10, 512 (before) | 4,451 | 1.14 | |
| 3, 512 | 3,707 | 1.17 | |
| 5, 512 | 3,887 | 1.17 | 140, 223, 248 s |
| 5, 256 | 3,527 | 1.22 | 210 s |
| 5, 128 (chosen) | 3,998 | 1.20 | 134, 139 s |

The last two rows also have spare deltas (journal/31) and the lower L0 limit below.

**Wrong guess: that a load in key order is cheap.** 100 million keys took 20 minutes on a busy machine, and ordinary traffic
then stalled for minutes, once for 26 s. Every delta spans all keyspaces, and Pebble takes at most 500 MB of L0 at a time.
So one goroutine rewrote all of Lbase for every seven 64 MiB deltas, and 64 sublevels were a backlog of 4 GB. Now Lbase is
smaller, deltas between snapshot points stall at 34 sublevels, and compactions that are behind skip the writeback pacing.
The last was not measured alone. A bulk load still leaves a backlog; see the first run on five machines.

## Values kept out of compaction

`go run ./experiments/store -preload -containers 4700000 -size-divisor 256 -interval-handoffs 195 -intervals 5000`, on bare
Pebble and tmpfs, with Lbase 512 MiB, on a loaded machine. Per handoff; comparable only within the table.

| Strategy | Written B | CPU µs | Disk MB | File reads per get |
|---|---|---|---|---|
| Ingest, inline values (kept) | 2,851 | 53 | 979 | 0.95 |
| Ingest, value separation | 2,426 | 52 | 982 | 1.01 |
| Delta, plus batches that a flush separates | 1,803, and about 340 of delta | 81 | 1,219 | 3.13 |

Ingested values mostly stay inline (92 B went to blob files), so the second row's gain may be noise. Real separation saves a
quarter of the writes and triples the reads, on which every commit waits.

## Cold reads

With a cold cache, one node committed far less than 30,000 tx/s, while its disk could do 55,000 reads/s. Goroutine dumps showed
the prefetch workers runnable, not waiting for I/O: a blocked `pread` keeps its processor for about as long as the SSD takes.
A read now starts with `RWF_NOWAIT` and yields before it blocks. Committed per second, 40 million uniform keys, with the
generator on the same 8 cores; three machines, in rotated order:

| Variant | Machine 1 | 2 | 3 |
|---|---|---|---|
| 32 workers (before) | 4,252 | 11,729 | 24,314 |
| 128 workers | 13,029 | 3,964 | 26,074 |
| Yield, 32 workers | 22,296 | 17,247 | 29,660 |
| Yield, 128 workers (chosen) | 22,824 | 22,987 | 30,356 |

Raising `GOMAXPROCS` to 24 gave 25,062 against 22,801, with 4 million keys.

## Five separate machines

Commit bdd8651, five 8-core servers and one client, plain HTTP. Each run restarted all nodes with an empty page cache, a cgroup
limit of 1 GiB plus a tenth of the dataset, and `GOMEMLIMIT=1GiB`. A tenth alone cannot hold the process: on an earlier commit,
a 640 MiB heap limit gave a p99 of 692 ms at the smallest size, and no limit 76 ms, because of the tunnels (journal/21).
Runs last 20 or 25 s after 15 s of warm-up. docs/performance.md has the table; these are the other runs.

| Run | Result |
|---|---|
| 40 million, uniform, 35 s after the load, 5 s of warm-up | p50 88 ms, p99 2,556 ms; the rate was held |
| 40 million, Zipf | The table's figures, but with 5 s of warm-up |
| Uniform with one leader kill in 12 s; 4, 13 and 40 million | p99 127, 115 and 111 ms |
| Loads of 4, 13 and 40 million | 12, 49 and 120 s |

The slower cold starts probably replay the bulk writes that end each run. Write amplification over so short a run depends on
which compactions end in it: the Zipf runs at 13 and 40 million were still compacting the load.

## One node, 100 million keys

15 GB live, on the shared machine, before the changes to Lbase, L0 and reads. Store and snapshots took 1.1 to 1.4 times the live
state. Peak resident memory was 2,323 MiB with a budget of 2,304. Restarts took 1.1 to 1.4 s. The run stalled as described
above and committed 23,189 tx/s; it was not repeated. Larger states did not fit on the disk beside their ledger.

## One node, up to 260 million keys

An isolated 32 vCPU machine with the generator beside the node. One dataset grew in steps, through a patched generator; the load ran at
about 320,000 keys/s. To make room, old ledger chunks were hollowed out, so the scrub of chunks was off. `memory_budget` followed the sizing rule.
docs/performance.md has the runs after a cold start. Uniform traffic that began the moment a load ended, without warm-up:

| Keys | p50 / p99, ms | Longest wait, ms | Write amplification |
|---|---|---|---|
| 26 million, fixed limit, 60 s | 9.2 / 33 | 145 | 10.8 |
| 90 million, fixed limit, 40 s, busy neighbours | 35 / 1,663 | 2,990 | 9.9 |
| 100 million, delay, 40 s | 14 / 48 | 182 | 13.1 |
| 260 million, delay, 40 s | 26 / 169 | 667 | 12.5 |

The last two followed a restart and a load of only 10 million keys, so they had a smaller backlog.

**The stall was still there.** A flush between snapshot points waited until L0 had fewer than 34 sublevels, once for 18 s. Probably Pebble
was compacting the overfull deeper levels first: one such compaction took up to 26 s. Now each sublevel from 28 on (60 at snapshot points) delays a
flush by 250 ms, so writes slow down to what compactions sustain. Alternating on one growing store, each run being a load of 14 million keys and then 15 s of uniform traffic:

| Keys, millions | Variant | Load, s | Longest flush wait, s | Longest commit gap, ms | p99, ms | Committed/s |
|---|---|---|---|---|---|---|
| 54 | Fixed limit | 34 | 14.7 | 12,706 | 18,481 | 19,526 |
| 68 | Delay | 36 | 2.0 | 56 | 178 | 29,651 |
| 82 | Fixed limit | 46 | 7.6 | 3,771 | 12,648 | 16,167 |
| 96 | Delay | 40 | 2.3 | 603 | 893 | 29,641 |
| 110 | Fixed limit | 37 | 3.6 | 26 | 79 | 29,681 |
| 124 | Delay | 31 | 2.0 | 27 | 61 | 29,680 |

In the 40 s after a load, L0 still grew, to 39 and 43 sublevels. No run lasted long enough to show where it settles.

**A failed run.** With the memory limit at the budget plus 256 MiB, the node got SIGKILL just after loading 100 million keys, presumably from the
limit. With 640 MiB it survived; its peak resident memory exceeded the budget by up to 436 MiB.

**Restarts** with a cold cache took 2.3 to 4.5 s from 40 million keys on, and did not grow with the state. Each followed bulk writes, which it replays. Three
successive restarts at 124 million keys took 2.9, 1.9 and 0.8 s, with 145, 1 and 1 MB in the WAL directory after each.
