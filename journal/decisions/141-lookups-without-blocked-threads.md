# Lookups without blocked threads

## Problem

Commit 31d8111 had a p99 of 123 ms on the production profile, and [81](81-reads-and-background-work-on-one-disk.md) blamed the shared disk. Then one run had a p50 of 23 ms while no compaction ran and a disk read took 0.7 ms.
A trace of the leader showed 24 s of runnable time in 2 s. Each lookup that missed the page cache blocked a thread, which kept one of the runtime's eight processors. Each `ApplyEntry` parked all lookups on the store's lock,
and the reactor replaced every parked worker with a new one. When they woke, the loop was one of a hundred runnable goroutines.

## Method

A private build of the generator kept one loaded cluster, restarted it with each candidate, and ran the profile for 18 to 60 s without the final checks. A private build of the node logged every stage above 6 ms, and each flush, step,
document and collection, beside samples of the disk. The host was shared, and the hypervisor withheld 1 to 10% of its time. Each row is one run, so the table shows a direction and not a timing of the product. Times are in ms.

| Build, cumulative | Keys, millions | p50 | p99 | Prefetch: mean; p99 | WAL sync: mean |
|---|---|---|---|---|---|
| 1f20142, while no compaction ran | 10 | 23 | 152 | 7.1; 60 | 2.6 |
| Polled reads and a memtable without a lock, with the first three changes of [142](142-the-disk-as-one-queue.md) | 10 | 11 | 60 | 2.4; 17 | 1.9 |
| Wake-ups outside the reactor's lock ([128](128-latency-before-cpu-time.md)) and fewer archive passes ([120](120-the-archives-disk-traffic.md)). From here on, other work had 2 cores instead of 8 | 10 | 8.3 | 46 | 1.7; 9.7 | 1.9 |
| Gradual frees, larger filters for deltas, and pooled buffers | 16 | 8.1 | 47 | 1.8; 16 | 1.5 |
| Four lookup workers, resumed lookups, a range index and equal tiers | 16 | 8.5 | 33 | 2.0; 9.9 | 2.0 |
| Background I/O yields, and the heap stays on mapped huge pages | 16 | 7.4 | 27 | 1.5; 8.4 | 1.6 |

The changes within one row were not timed apart.

## Waiting for the disk

| Option | Verdict |
|---|---|
| A thread per waiting task | The problem above |
| `io_uring` | Not built. Container runtimes refuse it by default, and Go has no well-kept library for it |
| Native AIO with `O_DIRECT` | Not built. By the profile it would save about 25 of 64 µs per handoff, but it needs a second descriptor per table and a cache of our own |
| Start the read with `RWF_NOWAIT`, and repeat it from a shared 150 µs timer | Chosen. After 32 polls a task blocks, which covers old kernels and failed reads |

The first version let any of 128 coroutines poll. It still stalled for 50 to 100 ms while the disk was fast: a backlog raised the CPU time per lookup, and so lasted. With four workers the longest prefetch of a run fell from 102 to 35 ms.
Beside a rebuild, four workers fell behind for 15 s, with a p99 of 3 s. Polls cost CPU time in proportion to the waiting tasks, so their interval now grows with that number. Beside 290 MB/s of other writes and 9% of steal time,
prefetch still took 16 ms on average for reads of 2.7 ms, so there are now five workers. That number was not timed against four.

## The cost of a lookup

Nearly all of it is cache misses, which are slow under nested paging. The leader's prefetch took 66 µs per handoff before, 94 with the first polling and 30 runs, and 64 at the end, of which 28 are in the kernel.

- A poll repeated the whole lookup. It now resumes at the table that it missed, if the engine's view is unchanged.
- Finding each run's table compared two keys per run. One search in a flat index of all boundaries replaces that.
- The first tier had 32 runs and the second 4. Equal tiers of 11 write as much, and a key is in 11 runs instead of 18.
- By calculation, false positives caused 0.1 disk reads per handoff. Deltas now have 28 bits per key.
- The memtable and the top indexes hold no pointers.

## Collections

The 100 ms around a collection on the leader had a median p99 of 43 to 77 ms. **Wrong guess:** marking. It takes only 85 ms of CPU time, for 250,000 objects. A trace showed the loop running for 10 ms in one copy, just before the collection:
the heap had passed the 1 GiB that was mapped ahead. That range is now 1.5 GiB, and the collector's goal stays below 76% of the limit. Those intervals then had 32 ms. A range of 2 GiB cost an idle node 1.3 MB.

## Processors

With random values, 14 processors gave a p99 of 47 ms against 41 with 8. With JSON values the leader also decompresses a block per handoff, and used 6.7 cores. Its prefetch then took 79 ms, and the p99 was 3.4 s.
A node now adds four processors above 6.4 cores. Together with reads of 128 KiB in compactions, the next run had a prefetch of 1.3 ms and a p99 of 44. The host may have been quieter too, since syncs fell from 2.0 to 1.2 ms.

## Not built

- Sending each key's lookup to the node that owns its range. Five caches would then hold five times as much, but a commit would gain a round trip, and the fence would cross the network.
- Dropping the hash of the replaced value from records, so that a delete needs only a version. It changes the public ledger format, and at 200 GB the version needs a disk read too.
- An index of whole hashes. At 45 bytes per row it would hit about half of the time in the profile, and add 30% to every table.
