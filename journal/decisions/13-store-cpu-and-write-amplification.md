# Store CPU and write amplification

This supersedes the tuning, the B-tree memtable and the repeated point read of journal/04.

## Problem

At saturation (62,000 tx/s, five nodes on one host) a handoff cost 305 µs of CPU, 165 of them in the store. The
leader's two lookups took 66 µs. Each replica spent 6 µs on apply, 5 on compaction, 7 on writing sstables and 2 on
the delta. The goal of 130 µs leaves the store about 55.

The two main costs were coupled. Each L0 compaction rewrites all of Lbase, so few bytes need a deep L0; but
`pebble.DB.Get` opens an iterator per L0 table, so cheap lookups need a shallow one.

## Method

    go test ./internal/store -run - -bench Handoff/zipf/leader -benchtime 3000000x -cpuprofile cpu.prof

One store, 1,000,000 preloaded keys, unpaced. `leader` adds both lookups, on four goroutines, and checks whether
each key exists. All figures are per handoff. **Times are rough:** the 32 vCPU machine was shared, at load average
30 to 210. So variants ran at the same time rather than alternately, and only figures within one table row or
sentence are comparable. They are single runs unless a range is given. Figures by function come from the CPU
profile and include the preload. Compactions pending at the end of a run are not counted.

## Result

| Run | Lookups µs | Apply µs | Delta µs | Compaction with its writes µs | Compaction bytes |
|---|---|---|---|---|---|
| Zipf, 3,000,000, three runs: before | 44.0-44.3 | 8.0-8.2 | 2.3-2.4 | 9.7-10.1 | 826 |
| after | 12.2-12.5 | 3.5-3.6 | 3.1-3.2 | 3.8-3.9 | 291 |
| Uniform, 3,000,000: before | 53.5 | 8.9 | 2.7 | 11.0 | 950 |
| after (without step 8) | 19.6 | 4.1 | 3.5 | 4.3 | 386 |
| 64 KiB values, 24,000: before | 145 | 116 | 68 | 556 | 169,000 |
| after (without step 8) | 54 | 115 | 75 | 237 | 71,000 |

The compaction time includes the delta's write calls. For Zipf, one leader and four followers add up to 146 µs
before and 65 after, preload included. One 20 s run of five nodes, with unrelated changes and without step 8,
passed every check at 148 µs per handoff. Prefetch was 14% of it, apply 12% and the delta 9%; the 4 s profile
showed no compaction.

## What was kept

| Step | Its own effect |
|---|---|
| 1. Hash memtable, sorted at the flush | Apply 4.9 to 2.1 µs, flush 3.3 to 4.1 (wall time); process CPU 14.9 to 12.4 |
| 2. Lookups through a view of the tables, with filters in memory | 48 to 16 µs against pooled iterators, with L0 threshold 48; 6 of the 48 were the B-tree |
| 3. One write call per 256 KiB, not per 4 KiB block | Process CPU 8.7 to 8.2 µs |
| 4. Copy writes and values in loops of their own, so that cache misses overlap | Process CPU 8.5 to 7.7 µs |
| 5. L0 threshold 12 to 48, Lbase 256 to 512 MiB | 725 to 270 compaction bytes and 14.9 to 10.2 µs over 5,000,000 handoffs |
| 6. Split block Bloom filter, 16 bits per key, for Pebble's with 14 | Lookups 13.6 to 9.4 µs; 0.13% false positives |
| 7. Grow the memtable in blocks instead of presizing it | The entry at a flush point takes 1.3 ms, not 2.4; apply 3.1 to 3.3 µs |
| 8. Index the memtable by key hash, so that growth reads no key | Apply 4.3 to 3.8 µs, two runs each |

**The view** (step 2) removes the coupling. The store opens the tables that Pebble lists, keeps their filters in
memory, and seeks only in a table whose filter matches. Pebble still compacts, scans and writes checkpoints. A
lookup takes the view under the memtable's lock, which also removed the repeat after an ingest and the separate
path for several keys. An absent key's tombstone lookup ends at the bounds of tables without deletes.

Filters get half of `CacheBytes`, newest tables first: 256 MiB hold 134 million keys. A table beyond that is read
without its filter. Reading filters through the block cache would instead load most of a megabyte per lookup at
the bottom level of a large store. Nothing was measured beyond about 3.5 GB of state.

## What it costs

Scans are slower, because they order the memtable and visit a deeper L0. Median µs for 100 items
(`-bench Scan`):

| Scan | Before | After |
|---|---|---|
| After every 100 handoffs | 77-87 | 414-483 |
| After every 20,000, prefix of about 1,400 keys | 337 | 2,000 |
| After every 20,000, prefix of all containers | 400 | 30,000 |

With frequent scans, handoffs and scans together take as long as before (1.42 against 1.45 ms per round): the work
has moved off the commit path. The last row is paid by the first page only; it delays other scans, but no commit.
Open reads every table's footer and the filters, and each table has a second file descriptor.

## What lost

- **Pooled Pebble iterators with `SeekPrefixGE`** were built first. Leader process CPU fell only from 66 to 56 µs,
  and was 66 again with L0 threshold 48. Present keys got slower (19 to 24 µs of wall time): the merging iterator
  seeks in every table that holds a hot key. **Wrong guess:** that opening iterators was the cost. It was the block
  cache lookup of each filter, with its shared counters, and the serial cache misses of the probes.
- **Pebble's value separation** wrote 685 compaction bytes against 725. An ingested table has inline values, and a
  compaction separates them only if no input refers to a blob file or the reference depth is exceeded. So most
  values stay inline. Pebble 2.1 cannot ingest blob files.
- **Level sizes**, compaction bytes over 20,000,000 handoffs, with 16 KiB blocks:

  | L0 threshold, Lbase MiB | Bytes | Most sublevels |
  |---|---|---|
  | 12, 256 | 1,093 | 23 |
  | 48, 256 | 676 | 36 |
  | 48, 512 (chosen) | 746 | 44 |
  | 48, 512, level multiplier 5 | 745 | 44 |
  | 64, 1,024 | 655 | 62 |

  Over 3,000,000 handoffs Lbase 256 wrote 390 bytes against 291, so neither size wins. These runs sustained about
  86,000 handoffs/s, limited by the one goroutine that applies and flushes; L0 never reached the limit of 64.
  Write amplification still grows with the state.
- **16 KiB blocks** saved 0.7 of 8.2 µs, but a lookup that misses the page cache would read 20 KiB for 8.
- **No compression in L6:** 8.1 against 8.2 µs. Snappy is already cheap on random data.
- **One index block per table:** lookups 9.1 against 9.4 µs.
- **Sorting by 16-byte key prefixes:** delta 3.4-3.5 µs with and without.
- **A copy of each client's highest request number** moved the cache miss from the search to the append: the
  request table took 0.52 against 0.58 µs, and apply did not change. The table is unchanged.
- **An entry cache** was not built. All seeks together are 4.6 to 6.3 µs, on the leader only. A cache would remove
  perhaps half, and add work to every replica.

## Snapshot by checkpoint

`go run ./experiments/store` compares both snapshot designs on bare Pebble with equal level sizes, from an empty
store, and verifies the final state. CPU includes generating the load; bytes include the flush or the delta.

| Strategy | 128 B, 5,000,000 handoffs | 1 KiB, 1,200,000 handoffs |
|---|---|---|
| Sort and ingest (kept) | 7.4 µs, 407 B | 20.7 µs, 2,457 B |
| The same with value separation | 7.2 µs, 376 B | 20.3 µs, 2,952 B |
| Batches, flush and checkpoint | 10.0 µs, 441 B | 27.0 µs, 3,397 B |
| The same with value separation | 9.4 µs, 474 B | 19.0 µs, 3,468 B |

The 1 KiB runs used `-value-bytes 1024 -interval-handoffs 12000`. A checkpoint also links every table at each
snapshot, which grows with the state, and gives catch-up no delta. These stores have only two levels; with four,
checkpoints with value separation might write least. That was not measured.
