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

Its rate limit protects a disk that nodes may share, but counted uncompressed rows against the rate of a compressed copy. That explains the 10 minutes. It now counts the bytes that it reads, if those are fewer. This was not timed.

**Not built:** hashing while the tables arrive. It saves at most the 3 of 11 minutes, and needs a copy in key order across 130 runs and a view that opens with missing tables.
The receiver's hash also starts again after its restart.
