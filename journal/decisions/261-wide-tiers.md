# Wide tiers

**Problem.** A replica wrote 2,404 bytes per handoff at 16 million keys, and about 2,800 at 200 GB. The target is 1,700. **It is still missed.**

## Options

The WAL, the ledger, the archive and the documents' deltas take about 1,420 bytes, and one copy of a handoff's rows takes 310 ([202](202-bytes-written-per-handoff.md)). No change of the store alone can therefore reach the target.
The savings below are at 200 GB, and by calculation unless marked.

| Option | Saves | Cost | Verdict |
|---|---|---|---|
| **Up to 128 runs per tier, while writes outweigh scans** | 359, in the model | Three times the runs | Built |
| Values stay in their deltas, and compactions move keys and pointers | About 700 | Each row of a scan is a random read, so the state hash of 1.2 billion rows takes hours of the disk. A second collector | Rejected |
| The first merge moves only keys, and the second takes the values of 1,024 deltas | 270 | Two reads for a recent row, and a new table format | Rejected: it has as many merges of values as wide tiers |
| The ledger as the delta | 300, and no more together with wide tiers | Every reader of a snapshot needs chunks. A restart replays 1.6 million handoffs, which takes about 5 s | Rejected |
| A flush at every fourth snapshot point | 330 | The other snapshots have no files | Rejected. `init --snapshot-interval` gives the same |
| Half the ratio of the bottom run | 155 | A third more filters and fingerprints, which a node with 32 GB cannot hold | Rejected |
| The WAL refers to the ledger's bytes | 555 | A second sync for each commit, and uncommitted records in a chunk | Rejected, since the commit wait matters most |

## Measurements

The [scale model](../../docs/internals/store.md#writing) ran once for each row, on a busy machine. It has no documents. `-model-wide-runs-per-tier 0` gives the narrow rows.

| Keys | Tiers | Compaction, bytes per handoff | Runs | Get, µs | Cached short scan, µs | Most disk over live state | Indexes and filters, GB |
|---|---|---|---|---|---|---|---|
| 16 million | Narrow | 702 | 31 | 6.9 | 56 | 2.76 | 0.15 |
| 16 million | Wide | 392 | 128 | 6.9 | 271 | 2.72 | 0.18 |
| 1.2 billion | Narrow | 1,015 | 68 | 11.0 | 241 | 1.73 | 8.2 |
| 1.2 billion | Wide | 656 | 219 | 12.6 | 654 | 1.68 | 7.9 |

202 left wide tiers off for their costs. Each of those now has an answer.

| Cost | Answer | Its own effect |
|---|---|---|
| A lookup probes three times the filters | Prefetching and aligned blocks; see [260](260-the-cpu-time-of-storage.md) | An absent key in 117 runs takes 2.0 to 2.4 µs, where 46 runs took 1.9 to 2.0 before |
| An uncached scan waits for each run in turn | After one slow seek it requests the other blocks together | In `BenchmarkEngine`, four runs each: 46 runs took 7.2 to 9.6 ms and now take 1.9 to 2.6. 117 runs take 3.4 to 3.8 |
| A cached scan takes three to five times as long | A node is wide only while it ingests 2 MiB a second, plus 64 KiB for each scan | Not timed |
| A delta keeps its fingerprints for a whole sweep | They are in segments of 4,096 rows, which are freed as the sweep passes | Half of them, by calculation |
| A step reads ahead in each run | Steps grow from 16 to 64 MiB with the first tier | Not timed |
| A delta outlives its snapshot, so its file is freed as a table and no new delta reuses it | A new file takes the removed one of the nearest size, of either kind | Not timed |

**A plan can shrink at once**, when scans begin or the store outgrows one merge. 128 runs would then count as four times the plan, which delays each flush by 4 s and compacts without pause.
A tier therefore tolerates the fewest runs that it has had since its plan was wide, and the excess gets only spare bandwidth. A restart assumes the same if it finds more than 32 runs.

**Wrong guess:** that memory does not matter here. At 200 GB a wide first tier takes 1% of the cache. In the full-size profile with 8 million keys it took most of it, and displaced fingerprints:
one overloaded run of 150 s had 1.46 device reads per handoff instead of 1.09, beside 271 bytes of compaction. The width is now limited to what fits without displacing anything.
That profile scales the memory but not the deltas, so it shows only a part of the gain that a full-size node has.

**Two bugs on the way.** A new store first started wide, so one with a hundred tiny deltas never compacted, and four fault cases lost their precondition. It now starts narrow.
And a large step that began during a backlog had no credit, and kept the resulting low rate to its end. Without spare bandwidth, a wide tier then stayed at 165 runs where 112 were planned.
Such a step now gets at least the steady rate, and the tier returns to 107 to 124 runs in `TestLargeStepsAreEvenlyPaced`.

**On a cluster,** one run of the full-size profile with 16 million keys began 22 s after the load, with 74 runs and much of the load's debt. It wrote 589 bytes of compaction per handoff, against 510 in one narrow run,
and had 1.10 device reads against 1.06. So it shows no gain; no run on an idle machine was long enough to reach the steady state.

**A short run misleads.** The first sweep of a wide tier starts slowly, reaches 1.4 times the planned runs, and takes five minutes at 30,000 handoffs a second. Use the model for steady figures.

## Next

- One filter for the whole first tier would make a wide lookup cheaper than a narrow one.
- The archive gets each record twice, as an increment and in its chunk. Composing a chunk from its increments would save 90 bytes per replica.
