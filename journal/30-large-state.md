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
