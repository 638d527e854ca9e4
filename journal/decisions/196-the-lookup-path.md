# 196. The lookup path

**Problem.** On the full-size profile, release 0.2.0 read the device 1.4 to 2 times per handoff, and lookups were the leader's largest cost. A miss was started with `RWF_NOWAIT`, which starts no read on Linux 5.9 to 6.11,
and was then polled every 150 µs. Each block cost a SHA-256 of its own bytes, of an index block, and of a group of digests for each.

## Waiting for the disk

| Option | Verdict |
|---|---|
| `O_DIRECT` for every read, with a block cache in the process | A node with the default budget and a state of some GB would lose the page cache that serves it today |
| `RWF_NOWAIT` first, and a direct read after a miss | From Linux 6.12 the first call starts a read too, so each miss would read twice |
| Buffered io_uring | Not built. Container runtimes refuse it, and every miss would evict a page |
| **`mincore` on a mapping that is never touched, then `pread` or native AIO with `O_DIRECT`** | Chosen. It behaves alike on every kernel. `cachestat` needs Linux 6.5 |

Direct reads never warm the page cache, so a block that is missed twice within about 4,096 misses is also requested into it. A cold store that would fit into memory therefore warms more slowly than before under uniform keys; new tables are written through the cache.
A direct read reports no error. Its lookup falls back to the blocking read, which is also the portable path, so there is one place that classifies errors.

## Fingerprints

| Option | Verdict |
|---|---|
| Keep fingerprint blocks, and cache them in the process | They add 17 bytes to each row of each rewrite, and two passes of SHA-256. They would be resident within seconds of a restart |
| A table of keys that the apply stage maintains | No superseded rows and no filter probes, but every path that changes the state would have to keep it coherent, and a slip is a wrong answer |
| Learn each block at its first read | 33 million small objects, and 90 minutes to warm at full size |
| **An immutable set per table, in memory only, from the table's writer** | Chosen. The secret key allows 64 bits and GMAC. A restart loses the sets, and a background read rebuilds them |

Half of the main job's keys never have a condition, and each of the others is used about once a day per node, so no recency policy can tell them apart. The prefixes of 1,024 sampled keys can.

## Authentication

Smaller units in a new format would save about 3 µs per read, but nothing in scans and compactions. Instead a table remembers a keyed hash of each block that the process has written or verified.
On a loaded machine, GMAC took 0.9 µs for 4 KiB against 4.8 for SHA-256, and 0.13 against 0.29 for a row. No format changed.

The tiers below the first now have filters of 24 bits per key instead of 16. By calculation that cuts the needless reads of a full-size handoff from about 0.15 to 0.03; it was not measured.

## Measurements

**No figure here is a valid latency.** The development machine had a load average of 50 to 200 on 32 cores, so trust the counts more than the times.

One node carried a fifth of the main job: `bench --local --profile full-size --nodes 1 --keys 12000000 --rate 6000 --terminals 1000 --read-rate 0 --scan-rate 10000 --history-rate 40 --receipt-rate 20 --document-rate 0 --start loaded --warmup 45s --duration 20s`.
Each column is one run, and passed all checks. The first build also lacks 40 minutes of unrelated commits.

| Per handoff | Before | Now | Now with `no-direct-reads` |
|---|---|---|---|
| Device reads for lookups | 1.34 | 0.97 | 0.95 |
| CPU time of the store's lookups, from the profile, µs | 66 | 43 | 46 |
| CPU time of writing deltas, µs | 6.9 | 3.8 | |
| CPU time of the node, µs | 346 | 351 | 368 |
| Indexes, filters and fingerprints, bytes per key | 4.6 | 10.5 | |

The node's total did not fall measurably. **Direct reads alone made the count worse:** at 12,000 handoffs and 2,000 gets a second, 2.07 reads per handoff against 1.59, because fingerprint blocks no longer entered the page cache. They landed together with the sets.

`go test ./internal/storage/engine -bench Engine` has 46 runs of 100,000 rows. The table has CPU times in µs, from three alternating runs each.

| Work | Now | Without one change | |
|---|---|---|---|
| Lookup with the value of a condition | 1.7, 2.4, 3.1 | 7.9, 8.7, 9.4 | The row is read from the page cache |
| Compaction, per row | 0.81, 0.97, 1.42 | 1.29, 1.52, 1.59 | Fingerprint blocks in place of sets |
| The same | | 0.95, 1.01, 1.58 | SHA-256 for every read |
| Lookup of a cached row, as for a client's get | 6.4, 8.3, 11.8 | 13.2, 10.7, 16.9 | SHA-256 for every read |
| Scan, per row | 0.45, 0.51, 0.84 | 0.80, 0.69, 1.26 | SHA-256 for every read |
| Lookup of an uncached row, in batches of 8 | 27, 29, 36 | 21, 36, 22 | `FADV_WILLNEED` and `pread` |
| The same on XFS, on a loop device | 27, 23, 25 | 22, 22, 21 | `FADV_WILLNEED` and `pread` |
| Lookup of an absent key | 1.1, 1.7, 2.6 | | |

**Wrong guess:** that direct reads would take a third of the CPU time, as in a loop of nothing but reads. A node submits one or two at a time, `io_submit` then takes about 14 µs in this virtual machine, and each completion wakes a worker.
With free memory, the buffered read is even cheaper. Direct reads stay because they block no thread and evict nothing; `no-direct-reads` is the alternative.

**An invalid comparison.** Three alternating pairs of five nodes with 8 million keys on one disk, at 30,000 a second, had 10 to 45% of steal time, and committed 5,000 to 21,000 a second. They showed 1.86 to 1.90 reads per handoff against 1.89 to 2.23.
The sets were not loaded yet, since the overloaded disk left the load its minimum rate. That rate now follows the lookups that lack a fingerprint; the comparison was not repeated.

**Memory at full size, by calculation.** Indexes, filters and block hashes take about 6 bytes per key. Fingerprints take 16 bytes for 1.5 rows of each container, which is 12 bytes per key. Together that is 18 of the 24 bytes that a node with 32 GB has, or 22 GB.

## Writeback

Pebble's `SyncTo` is `fdatasync` except on ext4, and the ledger called it for every 128 KiB. `host.StartWriteback` calls `sync_file_range` on every Linux file system.
On XFS on a loop device, in three alternating runs of 300 appends, the call's median fell from 0.91-1.15 ms to 0.06.

## Not kept, or not built

- Comparing each key with its predecessor once, and eight bytes at a time, left a compaction at 0.93 µs per row. Its profile is flat: a sixth is SHA-256, a fifth fingerprints, and a third the merge with its reads.
- A client's get still blocks a thread after a miss. A direct read would need its own deadline and detection of a stalled disk.
