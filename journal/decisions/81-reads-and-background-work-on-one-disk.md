# Reads and background work on one disk

## Problem

The tiered engine (journal/80) cut the writes, and the production profile was still saturated: 24,546 tx/s at a p99 of 4.3 s, with the disk at about 1.4 GB/s.
Without the back-office traffic the p99 was 528 ms.

## Roofline

The five nodes share one virtual disk with a single queue. `fio` with direct I/O on a 2 GB file gave 130,000 reads/s of 4 KiB, 136,000 of 512 bytes, and 2.5 GB/s in large requests.
So a request costs about 7 µs and a megabyte 0.33 ms, and smaller blocks would gain nothing. A direct read took 6 µs of CPU. A miss of the page cache inside a memory cgroup took 25 µs, of which
notifying the device and reclaiming a page were the largest parts. The file system has no journal, so a WAL sync is three requests in sequence: data, inode and flush.

## Changes

Single runs, unless a row says otherwise. "Shared" is a host on which other work ran, so those times show only the direction.

| Change | Its own gain |
|---|---|
| The reads of one message start together, with `RWF_NOWAIT` | A message of eight handoffs waits for the disk about once, and not up to 16 times. Not timed alone |
| A cache of leaf hashes on disk | A history read of a loaded key hashed 3 MB. No gain in the p99 by itself, since the read still fetched the whole block. Reading only the requested records came later |
| Paged tables | An sstable's 4 KiB block nearly always straddles two pages. A cold lookup now reads 4 KiB and not 8. With 16 million keys the cluster still reached only 21,683 tx/s, because pruning a backlog read 2,579 bytes per handoff |
| Background reads get their need, plus a spare rate that follows WAL sync times. No kernel readahead, which was 8 MiB | Device reads fell from 9,294 bytes per handoff (16 million keys) to 4,205 (6 million, shared). The full rate held, at a p99 of 133 ms |
| Fingerprint blocks | Disk reads per handoff fell from 1.56 to 0.88, and the hit rate rose from 23% to 57%. The p99 went from 115 to 74 ms (shared), but less compaction ran in the second run. Tables grow by about 12% |
| Filter probes in a loop of their own | 7.0 to 2.8 s of the leader's CPU in 15 s |
| A flush is spread over 60% of its interval | None that could be seen: p99 of 130, 770 and 561 ms before, and 142, 309 and 483 after, in three pairs with different flags |
| Compaction and attestation of a backlog use only the spare rate | None directly after a load: 252 ms, with 68 runs instead of 47 |
| Only the first member hurries its attestations | The lag passes its urgent level with every chunk, and all five nodes then reread that chunk at full speed together. The three pairs ran on a host that withheld up to a quarter of the CPU time, and gave 51 ms to 20 s in no order. The gain is unknown; quiet runs had 117 to 680 ms before this and other changes, and 21 to 348 after |
| 16 processors for a node that uses more than 4.5 cores; rejected | p99 of 93, 25 and 26 ms with 8, and 197, 348 and 26 with 16, alternating. Saturation was 129,000 to 148,000 against 134,000 to 137,000 |

### Fingerprints

A record holds the hash of each value that it replaces, so the leader reads both the container and the deleted event. An index of whole hashes and versions would serve both, but takes about
47 bytes per key, which is all of the profile's cache. A condition already supplies the container's value, so 17 bytes can confirm it. With 64 bits, 300 clusters would accept a wrong value about once in 2,500 years;
with 96 bits they never do. The first version drew a random salt, and failed the test that equal flushes give equal files. The salt is now a hash of the block.

At 1.2 billion keys the fingerprints of the containers take 10 GB or more. Where they are not cached, a lookup reads one page, as it did before.

### Where a prefetch waits

Temporary counters on a shared host, with a mean prefetch of 17 ms, gave these typical times: 1 to 10 ms until a worker started, 2 to 4 ms for the yield before a blocking read, 0.3 ms in that read,
and 2 ms until the loop saw the result. The 95,000 reads a second with `RWF_NOWAIT` held two processors or more. So the leader waited for processors, and not for the disk. More processors did not help on a quiet machine, where
the bad runs are instead those in which WAL syncs take over 3 ms on average, at the same traffic as the good runs with 1.5 ms. I could not see the host's disk.

## Not tried

- Starting the reads of a message with one `io_submit`, which would notify the device once.
- Resuming a lookup at the block that it missed. The second attempt probes every filter again.
- One filter for a whole tier. At 1.2 billion keys a lookup probes 67 to 94 runs (journal/89).
- Keeping a follower's fingerprints cached, so that a new leader does not start cold.

## Wrong guesses

- I took garbage collection for the cause of the tail: each took 20 to 35 ms, every 1.2 s on the leader. With `GOGC=600` the p99 was no better. Scans and watches did cause 60% of the garbage, and now cause less.
- I took the runs for the steady state. The debt of a load is stable for a minute too, and the archive was still uploading the load's chunks, which all five nodes read back. The benchmark now waits for both.
- Evicting the inputs of compactions from the page cache, and one shared check of an object before pruning, would each save about 5% of the disk's time by estimate. I built neither.
