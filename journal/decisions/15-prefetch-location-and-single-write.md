# Where to prefetch, and writing each record once

Both alternatives change a protocol or a file format, so neither was built into the product. Their parts were measured
instead. Each figure is marked as measured or derived. All are rough: the 32 vCPU AMD EPYC virtual machine had a load average
of 139 to 179 from other work.

## The profile that both use

Measured, one run: `perf record -e cpu-clock -g` on the five nodes for 8 s of `ledgerkv bench --local --rate 15000`, with
1,000,000 keys. The run passed its checks. Figures are µs of CPU per offered handoff, and exclude kernel writeback threads.

| Part | Leader | Each follower |
|---|---|---|
| Whole process | 96.5 | 34.1-36.2 |
| Prefetch | 37.2 | 0 |
| of which two key reads | 32.3 | 0 |
| of which the request table | 2.3 | 0 |
| Loop (Raft, sequencer, forwarding) | 8.9 | 1.5-1.7 |
| WAL append | 1.5 | 1.1-1.2 |
| Chunk write and sync | 0.5 | 0.4-0.6 |

The five processes sum to 237 µs.

## Prefetch on the entry node or on the leader

The leader reads every key of every request. Instead, the entry node could read its own committed store and forward the
results with the log index that it read at.

| Derived from the profile | Leader (the product) | Entry node |
|---|---|---|
| CPU per handoff, all nodes | 237 µs | the same, plus encoding |
| CPU per handoff, leader | 96.5 µs | 67 µs |
| CPU per handoff, follower | 35 µs | 43 µs |
| CPU limit with one 8-core machine per node | 83,000/s | 120,000/s |
| Key reads on the busiest node at 30,000/s | 60,000/s | 12,000/s |
| Forwarded bytes per handoff | | about 40 more: versions, a replaced hash, a condition result |

On one host it gains nothing, because the sum is the limit. At 30,000/s prefetch occupies 1.1 cores of the leader, in parallel
workers, so it is no bottleneck on separate machines either. It would matter above about 80,000/s, or when 200 GB of state
makes one disk's read rate the limit. It would also keep the followers' caches warm for a takeover. Neither was measured.

The costs, by reasoning:

- The leader must retain its speculative layer back to the applied index of the slowest entry node, instead of its own.
- A read from a lagging node, or from before the leader's activation, is too old for that layer. The leader must then read
  for itself, so both paths must exist, and every resubmission after an election takes the old one.
- The fence of F1 would cross the network, and any node's bad read could enter the ledger as a `ReplacedHash`.

Prefetch stays on the leader. Key reads are 87% of it, so making them cheaper is the better first step: that lowers the sum too.

## Writing each record once

Each replica writes a record to the WAL before it commits and to a chunk afterwards. Writing it once means that the file which is
synced for each commit becomes the chunk. That file is kept, so it cannot be recycled: it grows, and each sync also commits
file system metadata. Filling it with zeros first would write as many bytes as the second copy does.

Measured: `go run ./experiments/variants/singlewrite`, five writers in a closed loop on one ext4 disk, 20,000 handoffs each,
ranges over three alternating runs. Figures are per replica. Bytes are those passed to `write`, with the padding to 4 KiB.
The layout "recycled WAL alone" keeps no ledger and is only a lower bound.

| Batch | Layout | Bytes per record | CPU µs per record | Sync p50 µs | Sync p99 µs |
|---|---|---|---|---|---|
| 15 | recycled WAL, then chunk (the product) | 930 | 6.63-8.98 | 373-522 | 1,878-3,801 |
| 15 | recycled WAL alone | 546 | 4.77-7.97 | 356-539 | 1,483-4,857 |
| 15 | one growing file | 546 | 11.75-18.32 | 723-1,351 | 4,059-14,980 |
| 100 | recycled WAL, then chunk (the product) | 834 | 1.94-2.30 | 479-650 | 4,105-5,859 |
| 100 | recycled WAL alone | 450 | 1.50-1.57 | 677-766 | 2,236-3,848 |
| 100 | one growing file | 450 | 2.63-3.08 | 1,113-1,310 | 4,158-6,189 |
| 500 | recycled WAL, then chunk (the product) | 801 | 0.84-0.85 | 977-1,654 | 8,259-10,380 |
| 500 | recycled WAL alone | 417 | 0.38-0.52 | 1,112-1,484 | 3,580-9,706 |
| 500 | one growing file | 417 | 0.75-0.97 | 1,711-3,252 | 7,193-13,053 |

- **Bytes.** Measured: 384 fewer per replica, so 1.9 KB per handoff on five. Derived: that is 21% of the 9 KB estimated at
  the design stage, most of the rest being the store. A disk of 1 GB/s shared by five nodes would allow 140,000/s instead of
  110,000/s. With a disk per node, the chunk is 12 MB/s at 30,000/s.
- **CPU.** Measured: the chunk writes are 2.3 of the 237 µs, so 1% is the most that could be saved. The growing file used more
  CPU than both writes together at batches of 15 and 100, and the same at 500.
- **Latency.** Measured: the sync that every commit waits for takes about twice as long.

What it would break, by reasoning:

- `.open` files hold committed records only. They would have an uncommitted tail, which a new leader truncates. A copy of the
  ledger directory would then show writes that never committed, against P2.
- Chunks are equal on every replica. A log also holds refusals, votes, batch headers and padding, which depend on timing or on the
  node. They would need a second file, and so a second sync for each commit. The prototype omits that cost.
- Without padding, each append rewrites a block that holds acknowledged records, which a torn write can damage.
- Chunk boundaries would be chosen before commit, and undone by a rollback. That is the bookkeeping behind F2, which the product
  avoids by deriving boundaries from committed records.

Both writes stay. The alternative raises only the disk limit of a five-node host, and pays for it with commit latency and the audit contract.
