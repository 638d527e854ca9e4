# 335. The CPU time by cause

## Problem

In the full-size profile a handoff costs 521 µs over five nodes, against a target of 250, and the p99 is 13.8 ms, against 5 ([235](235-three-pairs-beside-release-0.2.0.md)).
All segments of a commit grow with the load of the machine ([240](240-what-the-slowest-commits-wait-for.md)), so the nodes should have less to do. **Both targets are still missed, and the total has not measurably changed.**

## Where the time goes

**There is no profile of the run that costs 521 µs.** The only host for `perf` had 100 to 700 runnable threads on 32 processors, and up to 40% of steal time. Every attempt at the full rate failed or was overloaded.
The table has two other profiles of commit c0ba7793, one run each, in percent of all five nodes' samples.

- **One host:** `perf` with the kernel, for 12 s of `--profile production --keys 400000 --cache-fraction 0` on tmpfs. It was offered a quarter of the rate and committed 5,300 a second.
  It has no device and no compaction. The overload inflates the stall notices and the scheduler, and its heaps were still growing.
- **Five machines:** Go's profile of nodes with 1.2 billion keys at 30,000 a second, shortly after their start, with 5 to 28% of steal time. It includes system calls, but not the runtime's monitor.
  The values are mostly zeros, so zstd is about a fifth of a follower's samples, and a byte of a table holds many more rows than with random values. It had no watchers, scans or documents.

The last two columns are **estimates** in µs for the full-size profile. The first divides the 521 by these profiles and those of [251](251-the-http-server.md) and [260](260-the-cpu-time-of-storage.md).

| Cause | One host, % | Five machines, % | Estimate | Floor | Basis of the floor |
|---|---|---|---|---|---|
| Clients: sockets, TLS, HTTP, JSON, service | 16.9 | 10.9 | 100 | 40 | 26 to 31 for a plain TCP server at saturation, and TLS and JSON |
| Lookups | 5.9 | 22.7 | 75 | 18 | 260 |
| Reactor, scheduler, stall notices | 20.1 | 4.8 | 75 | 15 | Three wake-ups of 5 µs |
| Peer streams, with their compression | 11.3 | 7.4 | 55 | 20 | 1.5 messages of 10 µs, and four encrypted copies |
| Flush, compaction, loading of fingerprints | 4.9 | 24.5 | 45 | 16 | 260, with two rewrites |
| Apply and ledger | 8.1 | 5.6 | 40 | 12 | 260, and the attestation's two hashes |
| Archive, scrub, state hash | 9.7 | 14.8 | 40 | 12 | Two compressions, and a read and a hash of each scrubbed byte |
| Gets, watches, scans, history, receipts | 8.7 | 1.6 | 35 | 15 | About 9,000 writes to sockets a second, and 30,000 events |
| The loops | 7.0 | 4.4 | 30 | 6 | The evaluation, and Raft once per batch |
| WAL | 1.2 | 2.0 | 18 | 10 | 3,000 syncs a second |
| Collector, mapping of the heap, other | 6.3 | 1.3 | 8 | 2 | |
| Total | | | 521 | 166 | |

The floors assume warm caches, which a node that sleeps between requests does not have ([252](252-wake-ups-of-workers.md)). The largest single function is SHA-256, with 4 to 6%.

## Changes

| Change | Its own effect |
|---|---|
| The scrub probes a table's filter for 64 keys at a time, and prefetches their blocks. The single probes were 3.9% of a follower's samples at full size | 350, 335 and 361 ns per row before; 139, 153 and 153 after |
| A table's writer prefetches in the same way. It had 1.0% | 290, 244 and 270 ns per row before; 53, 52 and 54 after |
| A history reads a key's first write once. It read that record again even if the search for an expired delete had released nothing | One read of a record, and of its block's hashes, less per complete history; counted and not timed |

The times are three alternating runs of `BenchmarkLargeFilter` on the busy host. Its filter has 10 MB, so the small tables of a benchmark gain much less. No byte of a table changes.

## Profile-guided optimization gains nothing

The candidate had the changes above, and the five machines' profiles as `default.pgo`. It alternated with commit c10648a6 on an otherwise idle 32 vCPU AMD EPYC virtual machine:

    ledgerkv bench --local --profile full-size --real-disk leader --keys 4000000 --start loaded --warmup 10s --duration 20s

**All six runs were invalid,** since the nodes' caches exceeded the limit of so few keys. All passed their checks.

| Measure | Before | Candidate |
|---|---|---|
| Steal time, % | 2.9, 10.2, 1.0 | 1.8, 5.0, 6.5 |
| CPU of all nodes, µs | 449, 439, 477 | 459, 453, 451 |
| CPU of the leader, µs | 117, 104, 117 | 121, 113, 109 |
| p99, ms | 22.9, 25.9, 12.7 | 13.8, 20.2, 138.2 |
| Written to the archive, bytes per handoff and replica | 220, 190, 252 | 173, 165, 204 |
| Snapshot bytes that the archiver processed | 36, 19, 225 | 37, 26, 63 |
| Bytes that the scrub processed | 320, 106, 947 | 396, 217, 297 |

A gain of a few percent would be hidden in this range. With 251 that is the second measurement without one, so the release is built without a profile. The worst p99 was not examined; its run had 6.5% of steal time.

**The archive's bytes** varied by 87 between these runs, and the uploaded chunks and increments by a tenth. The most were written in the run that processed the most of a snapshot.
That run also counted three to nine times the scrubbed bytes of its build's other runs, probably for the snapshot's state hash, and had the most CPU time. A short run's figures therefore depend on when that snapshot falls.
A cluster's first snapshot is uploaded with spare bandwidth, and so can last into the measurement. That probably explains the further 100 bytes of 235; its runs were not repeated.

## Examined and left

| Idea | Why not |
|---|---|
| Fewer allocations on the leader | About 7 KB per handoff in an overloaded run. The entry and the forwarded messages are a quarter, and no other function exceeds 8%. Reusing the waiters and the derived client keys would save about 4%. The collector's marking is about 0.4% of the samples in both profiles |
| A higher `GOGC` | The full-size profile already has 1,700 of its 2,233 MiB resident, near the bound of the collector's goal |
| Delayed TCP acknowledgements on the one-way peer streams | They might save 4 µs, but a full congestion window would then wait 40 ms |
| Fewer passes of SHA-256 in an upload | Each is a check of another copy, and all take about 5 µs |

## What stands in the way

- **The cost is spread, and follows events more than bytes.** A handoff with a small state costs 258 µs at this rate and about 125 at saturation (235, [250](250-the-reactor-against-goroutines.md)). That is above the target before any lookup, archive or back-office request.
  Fewer wake-ups cost about 1 ms of p50 for 40 µs ([128](128-latency-before-cpu-time.md)), so the targets for CPU time and for the p99 pull against each other.
- **The leader's 60 µs are below a follower's 78 to 86** in the runs above, and the leader also serves a fifth of the terminals.
- **The scrub reads the whole store in an hour,** and rests for one. At 200 GB that is at least 55 MB/s. With the state hash it had 10% of the five machines' samples.
  A pass per day would remove most of that, and find damage later. That is a choice about a promise, and was not made here.
- **On a link with a round trip of 2 ms or more, the leader compresses each entry once per follower.** That was 12.6% of its samples on the five machines, all on the commit path. Compressing once would save three quarters.
