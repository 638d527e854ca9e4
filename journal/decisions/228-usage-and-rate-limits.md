# Usage counters, rate limits and the slow-request log

**Problem.** One terminal wrote 40 MB of ledger in 1.5 s and caused 300 conflicts on one key, and nothing named or limited it. The budget was about 1 µs per request, without allocation.

| Decision | Chosen | Rejected, without building it |
|---|---|---|
| Principals | Exact counters, since a cluster has at most 100,000 | A metric label per principal: 4,000 series on each node |
| Keys | Misra-Gries in 512 buckets of 4 slots, one summary per column, with a lock per bucket | One summary ranked by requests, in which a few large writes or conflicts vanish. Space-Saving with a heap, which needs one lock |
| The cluster's sum | The clients ask every node | A peer message, which would also work through a proxy |
| Where a limit is set | The principal's record, at cluster version 3 | The configuration file, which needs a restart of five nodes |
| Scope of a limit | Each node by itself | A fifth on each node, which gives a terminal that stays on one node a fifth of its limit. One bucket on the leader, which sees no reads and would not protect the entry node |
| The bucket | It can go into debt | `rate.Limiter`, which refuses a request above its burst, and so needs the size of a response in advance |

The opening of a stream is not charged. If it were, a principal at its limit could spend each new token on an opening, and never execute a line.

`BenchmarkRecordHandoff` does all that the package does for one handoff of a limited principal: five stage times, the limit, two new keys and the principal. On a shared 32 vCPU machine it took 643, 650 and 747 ns on one core, without allocation.
On four cores that did nothing else it took 343, 389 and 353 ns of wall time, which is 1.4 to 1.6 µs of CPU, probably for shared cache lines. The effect on the whole production profile was not measured.
