# 521. A deadline for a rebuild

**Problem.** Under continuous load, late commits kept the copy and the voters' hashes at their floor of 64 MiB/s, which is about an hour at 200 GB ([321](321-where-the-full-size-breaks.md)). The target is 20 minutes.

| Question | Option | Verdict |
|---|---|---|
| The rate | A higher fixed floor | It would delay the commits of a small state, whose rebuild is short anyway |
| | The receiver sends a deadline | A new parameter, for a number that each peer can derive from its own store |
| | **A floor that ends the copy in 11 minutes and a voter's hash in 14** | Chosen. It exceeds 64 MiB/s only above 44 GB, or 330 million keys. Such work also recovers delays of up to a second, where it used to forget those beyond 15 ms |
| Overlap | The receiver hashes while the tables arrive | As in [326](326-the-time-of-a-rebuild.md), it needs a copy in key order. The copy's shorter deadline lets that hash overlap the voters' instead |
| | **Copy and confirm the later deltas during the hashes** | Chosen. It also spreads the voters' hashes of those deltas, which have no rate limit. The records of that time still follow afterwards |
| A cheaper hash | The voters omit the state digest | Not built. In a profile it is 30% of the pass, the merge and decompression about half, and the state hash 17%. But a voter signs the result, which an export may share, and the digest is its own check of those rows |
| | No second hash after a voter's absence | [Built](../bugs/rebuild_compares_whole_state_twice.md) |
| The peers' reads of old chunks ([386](386-reads-before-a-removal.md)) | Report readiness before them | Rejected. Readiness tells an operator that the next disk may go |
| | Start them with the copy | Rejected. They would take 384 MiB/s of every peer while it has the least headroom |
| | **Leave them** | They are not on the path to serving: the node answers and votes meanwhile, and only its status and `/readyz` wait. A load balancer that follows `/readyz` does wait |

## Measurements

`experiments/fullsize` ran three nodes with 30 million padded keys, a fortieth of the full size, under 8,000 handoffs a second. One node was wiped. Both deadlines were divided by 40 in a patched build, so the hash had the rate of the full size.
Each row is **one run** on a shared machine of 32 cores, and waits are in ms. They cover windows of different lengths, so they do not compare the waits during the rebuild.

| Governor | Floor | Ready after | Times 40 | p99 / p99.9 | Window |
|---|---|---|---|---|---|
| Pinned to its minimum, as on the machines of 321 | 64 MiB/s | 88.3 s | 59 minutes | 8.6 / 19 | 95 s |
| The same | The deadline | **25.3 s** | **17 minutes** | 8.6 / 39 | 40 s |
| Free, in the build before this change | 64 MiB/s | 19.8 s | 13 minutes | 9.8 / 18 | 90 s |
| Free | The deadline | 17.5 s | 12 minutes | 11.8 / 23 | 55 s |

In the second run the voter hashed about 243 MB/s, as planned, and its scrub paused. The source went on reading 8 MiB/s, which fits the hash that it keeps in reserve at the scrub's rate.
Every run committed the offered rate, and its answers passed their check. The first row already has the prefetch of deltas, whose own gain was not measured.

**Not shown.** Padded values make the copy small, so its floor of 300 MB/s has not run. Whether eight cores hold 30,000 handoffs a second beside the hash needs the full size. A store whose large values compress well hashes more bytes than estimated, and takes longer.

**Cost.** At 200 GB a hashing voter gives about two cores, and the source 300 MB/s, however late their commits are. Beyond about 270 GB the limit of 384 MiB/s decides, and the deadline is missed.
