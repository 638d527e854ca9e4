# The time of a rebuild

**Problem.** In the [full-size run](271-the-voters-hash-of-a-large-state.md) the copy took 2.3 minutes, the receiver's hash 10 more, and the voters' hash 26 from the start.

## The roofline at 200 GB

These are computed, for 1.2 billion keys with random values. A pass costs about 1.3 µs of CPU time per key, or 26 CPU minutes.

| Step | Hardware limit | Limit before | Limit now |
|---|---|---|---|
| Copy | 5.6 minutes at half of a disk's 1.2 GB/s, which leaves the commits their p99 | 8.3, at 384 MiB/s | The same |
| Each voter's hash, beside the copy | The same 5.6, with 4.6 processors | 26 on one processor; 16 by the rate limit | 8.3 by the rate limit, with three processors busy |
| The receiver's hash, after the copy | 3.3 on 8 processors | 2.8, at three times the copy's rate | The same |
| Until the base is confirmed | 5.6, if all three overlapped | 26 | 11 to 12 |

Under load the source and the voters also follow the latency of their commits, down to 64 MiB/s, which would take 50 minutes. The deltas and records of that time follow.

## The voters' hash

| Option | Verdict |
|---|---|
| Trust the state digest in the snapshot records, and skip the voters' pass | Rejected. The digest is signed, and the receiver recomputes it anyway, so it finds every accident in a live row's key, version or value. But it is a sum, for which [62](62-authenticating-snapshots.md) forged rows in under a minute, and it omits terms, tombstones and the request table. The node would serve those on one member's word |
| Hash only what the digest omits | It leaves the forgery of values |
| A collision-resistant hash that is kept per write, such as LtHash | It would spare the pass, for 4 µs per handoff and replica, and a new cluster version |
| Each voter hashes a share of the key range | Each row needs a majority, so with three other voters and the source it saves a third, and no voter is left in reserve |
| A pipeline of merge, digest and hash | At most three processors, and the reads stay sequential |
| A cursor for each of the 32 parts of the receiver's pass | A second kind of cursor |
| **Four consecutive parts of about 64 MiB at a time, added in order** | Chosen. After each part the hasher is in the state of a sequential pass, so the cursor's format stays, and a restart repeats four parts |

The search for 3,000 boundaries at once would count as a stall, so the pass divides the state into 32 regions, and samples the top indexes of one region at a time.
A part counts each key as 160 bytes or more, since 64 MiB of padded rows would take 8 s. `HashRows` now uses the same code.

## The receiver's hash

Its rate limit protects a disk that nodes may share, but counted uncompressed rows against the rate of a compressed copy. That fits the 10 minutes, although a later run without this change needed only 3.7. It now counts the bytes that it reads, if those are fewer. This change was not timed.

**Not built:** hashing while the tables arrive. It saves at most the 3 of 11 minutes, and needs a copy in key order across 130 runs and a view that opens with missing tables.
The receiver's hash also starts again after its restart.

## Measurements

On an idle 32 vCPU virtual machine, the builds without and with this change and that of [325](325-leases-at-every-voter.md) alternated.
`fullsize hash` of 6 million random keys in 41 runs, without a rate limit, gave 212, 214 and 219 MB/s before and **555, 621 and 611** after, with equal hashes and 5.0 against 5.3 s of CPU time.

`ledgerkv bench --local --profile full-size --real-disk leader --keys 8400000 --start loaded --warmup 3s --duration 27s --drain-timeout 3s --fault follower-wipe --fault-interval 3s` rebuilds a node from the first second on.
Every run is listed, in order. The generator lagged in the invalid ones. Waits are in ms.

| Build | Steal time | Valid | Rebuild, s | p50 / p99 of the window | p99 during the completed rebuild |
|---|---|---|---|---|---|
| Before | 0.5% | Yes | Over 25 | 6.2 / 20.2 | |
| After | 1.5% | Yes | 19.8 | 7.8 / 31.7, with the start of a second rebuild | 25.3 |
| Before | 3.3% | No | Over 25 | 7.1 / 43.3 | |
| After | 6.2% | No | 24.2 | 8.7 / 610 | 631 |
| Before | 11.0% | No | Over 25 | 11.5 / 153 | |
| After | 2.8% | No | 23.6 | 8.3 / 32.6 | 32.4 |

**The target of 20 ms is missed, and the only valid pair has a worse p99 with the change.** The p99 also follows the steal time, so one pair neither shows nor excludes that the faster hash costs 5 ms.
The latency governor allows about that much. The same series needs a calm machine, and a run without a fault beside it.

**At full size,** in one run with 325 and the parallel hash, the wiped node served after 16.9 minutes, without a second comparison, although two hashing voters were killed.
The load lasted for only 7 of those minutes. The voters hashed about 400 MB/s without it, but **50 MB/s under it**, on machines whose late commits kept the governor at its minimum. Under continuous load that is about an hour.

50 MB/s is even below the minimum of 64 MiB/s. The hash sleeps every millisecond, and the budget forgot each delay of the scheduler beyond 2 ms. With 15 ms more slack, four goroutines on an overloaded machine
got 63.9 to 64.2 MiB/s instead of 58.4 to 59.7, in three alternating runs. That change has not run at full size.
