# The CPU time of storage

**Problem.** In the full-size profile, storage took about 150 of the five nodes' 480 to 520 µs per handoff, and the apply stage had a p99 of 4.7 ms.

## Budget

The figures are µs per handoff on one follower, from `bench --local --profile full-size --cpu-profile DIR`. Each column is one run on a busy machine, the first with 4 million keys and the second with 6 million,
so trust large differences only. The second run precedes the faster probes and the wide tiers. The floors are estimates.

| Work | Before | After | Floor | Basis of the floor |
|---|---|---|---|---|
| Lookups, for a fifth of the handoffs | 9.5 | 7.1 | 3.5 | One read of 12 µs, 130 cache misses, one block |
| Apply | 4.8 | 3.4 | 1.5 | 16 blocks of SHA-256, one decoding, six cache misses |
| Of which the request table | 1.2 | 0.7 | | |
| Flush | 3.8 | 2.5 | 1.2 | SHA-256 and the write of 420 bytes, and a sort |
| Of which the sort | 0.7 | 0.35 | | |
| Compaction, per 300 bytes written | 3.0 | 1.7 | 1.0 | A read, a write and SHA-256 |
| Reading archived chunks before pruning | 1.9 | 1.5 | 0.8 | Decompression and SHA-256 |

The profile is now flat: SHA-256 has 5% of a follower's samples, and no other function of storage has more than 1.2%.

## Changes

| Change | Its own effect |
|---|---|
| Compactions, the scrub and the archive read large uncached ranges with `O_DIRECT` | 0.33 to 0.39 ns per byte instead of 0.95 to 1.12, in a loop of reads. Kernels without `RWF_DONTCACHE` no longer lose their page cache to them |
| Filter blocks are prefetched, lie within one cache line, and are reached without two pointers | An absent key in 46 runs: 1.92 to 2.02 µs, then 1.00 to 1.02. In 117 runs: 4.9 to 5.8, then 2.0 to 2.4. Three runs each of `BenchmarkEngine` |
| `cachestat` precedes `mincore` after a miss | 0.65 to 1.1 µs instead of 1.6 to 2.3, with cold caches. It takes no lock of the address space. It counts pages that are still being read, so it can prove only a miss |
| A lookup resumes at its data block, and uses a verified index block in place | The search of the indexes fell from 1.3 to about 0.8 µs in the profiles above |
| The memtable sorts by radix, and a flush prefetches 32 writes at a time | The rows "Flush" above |
| The request table has one list of new outcomes, and prefetches a batch's clients | The row above |
| The memtable keeps values in their log entries | 256 bytes fewer are allocated per handoff, by calculation |
| The hash table of a memtable starts at its predecessor's size | Not timed alone. Each doubling took milliseconds, on all replicas at once |
| The ledger is written and hashed beside the apply stage, and an append waits for no writer | Not timed alone. The apply stage shares a thread with the loop |

All but the second row were timed together on an idle 32 vCPU machine, alternately, with `--real-disk leader --keys 6000000 --start loaded --warmup 10s --duration 25s`.

| Measure | Before | After |
|---|---|---|
| Steal time, % | 8.6 (invalid), 1.3, 0.5 | 2.2, 0.6, 1.9 |
| CPU time of all nodes, µs per handoff | 486, 500, 502 | 478, 494, 483 |
| p99 of the apply stage, ms | 8.6, 4.5, 4.1 | 3.2, 3.0, 3.4 |
| p99 of the commit wait, ms | 37.4, 16.8, 15.2 | 14.5, 13.8, 14.6 |

**The total fell by only about 15 µs, where the profiles suggest 35.** A node whose threads have less to do sleeps and wakes more often, which is my guess and was not examined.

## Wrong guesses

- That lookups and the apply stage block in the kernel. In 6 s of a follower's context switches, 452 of the 455 stalls above 1 ms were preemptions. That machine was busy.
- That a loop of loads overlaps misses as well as prefetch instructions. It took 14 to 25 ns per line, against 7 to 15.
- The first benchmark of the prefetch showed no gain. Its filters had equal sizes, so the blocks of one key competed for one set of the cache.

## Not built

| Idea | Estimate for five nodes |
|---|---|
| Direct writes of tables | 3 µs. They took 0.3 to 0.4 ns per byte against 0.6 to 0.8, but a small store would lose its cached new rows |
| Skipping the probe of the page cache in a cold table | 2 µs, for 5% more reads |
| Delaying `io_submit` by 0.2 ms to batch reads | 6 µs, for 0.1 ms more per commit |
| One pass of SHA-256 in a chunk's upload, against the attestation from its write | 1 µs |
