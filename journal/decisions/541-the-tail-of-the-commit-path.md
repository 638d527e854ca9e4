# 541. The CPU time and the tail of the commit path

**The targets for the p99, the p99.9 and the CPU time are all still missed.** One change shortens the waits beside a document by 0.9 ms. The CPU time is unchanged.

## The first profile of the full-size run

These are Go's profiles of all five nodes over the first 30 s of a ten-minute run of commit 135d891a with 16 million keys, in percent of their samples. Compilers shared the host, so that run's waits mean nothing.

| Cause | % | Its largest parts |
|---|---|---|
| Client connections | 16.0 | Sending 4.1, receiving with TLS 2.0, JSON 1.3 |
| Lookups | 13.1 | `io_submit` 4.0, the check of the page cache 0.8 |
| The state hash of the first snapshot | 12.6 | It ends after the start: all archiving and hashing was 4 to 18% of a node over the ten minutes |
| Peer streams | 10.8 | Sending 4.2, receiving 1.6 |
| The loops | 8.9 | The sequencer 2.3; no other step has over 1.3 |
| The reactor and Go's scheduler | 8.3 | `epoll_wait` 2.6, futexes 1.7 |
| Archive | 7.3 | Reading objects 3.8 |
| Apply and ledger writes | 6.7 | |
| Compaction; flush; WAL | 4.1; 3.3; 3.0 | |

System calls are 27% and SHA-256 is 9.5%. Apart from `memmove`, no other function has 2% of its own. In 3 s of `perf` on an overloaded run, 32% of the nodes' samples were in the kernel.
The largest saving that I found within the commit path is below 1%, which confirms [335](335-the-cpu-time-by-cause.md). The leader allocated about 5 KB per handoff in overloaded runs. The received messages and Raft's copy of the entry are 25 to 30% of that.

## Method

A temporary build logged each request's time from its submission to its answer on the entry node, each stage, and each long task. All nodes switched each change on and off together, at random, every second.
It ran `bench --local --profile full-size --real-disk leader --keys 4000000 --start loaded --duration 65s` six times on an otherwise idle 32 vCPU AMD EPYC virtual machine, which gave 369 seconds.

All runs passed their checks, and **all were invalid,** since the caches exceeded the limit of so few keys. With the log and half of the changes, their p99s were 18.7, 17.2, 13.8, 11.6, 11.2 and 9.7 ms, at 3.0, 4.5, 2.2, 0.7, 0.2 and 0.3% of steal time.
They took 460 to 471 µs per handoff. "Typical p99" is the median of those of the seconds. Times are in ms, without and with the change.

| Change | p50 | p99 | Typical p99 | CPU, µs | The requests that it concerns | Verdict |
|---|---|---|---|---|---|---|
| A switch that changes nothing | 3.88, 3.94 | 12.0, 11.9 | 9.7, 9.6 | 460, 459 | | |
| The ready small requests get their own batch, directly before a request of 256 KiB | 3.98, 3.83 | 12.1, 11.7 | 9.9, 9.4 | 462, 458 | Beside a document, which is 2.1% either way: p50 6.99, 6.12; p90 11.2, 9.8 | Kept |
| During a collection, workers wait in a raw system call, so that the collector cannot take their processors | 3.92, 3.89 | 12.2, 11.6 | 9.7, 9.6 | 459, 460 | Beside the leader's collection: p50 8.9, 7.7; p90 18, 14. Beside the entry node's: p50 7.4, 7.4 | The variant `collection-wait` |
| The ledger is written every 20 ms in place of 5 | 3.87, 3.95 | 11.6, 12.2 | 9.6, 9.7 | 458, 462 | | Rejected |

The first change's gain beside a document was 0.9 to 1.0 after two, four and six runs. Its effect on the overall p99 is within the noise. It costs one more batch for each such request that meets small ones.

**Wrong guess:** that the collector doubles a request's wait by taking the waiting workers' processors. With the raw wait such a request still took twice the median. An echo through the reactor took 159, 131 and 86 µs during a collection before, and 153, 123 and 87 after,
and its trace showed no wait for a processor. The remaining gain is too uncertain for a dependency on the runtime's `writeBarrier`. The marking threads probably delay the others in the kernel instead.

## What stands in the way

Each request is counted in the first class that it overlaps. The figures are from the 45 seconds with the split batch, the mutex of [540](540-lock-convoys-on-the-commit-path.md) and the raw wait, and from the 54 with none of them.

| Class | % of all requests | % of the slowest 1% | % of the slowest 0.1% |
|---|---|---|---|
| A collection of the leader, 36 ms long | 1.1, 0.8 | 11, 18 | 0, 27 |
| One of the entry node | 0.4, 0.4 | 6, 6 | 10, 4 |
| A document | 2.3, 1.9 | 11, 10 | 5, 2 |
| **Another replication of over 2.5 ms** | 18, 23 | **70, 64** | **84, 68** |
| A lookup of over 2 ms | 10, 12 | 1, 2 | 0, 0 |

- **Slow replications decide the tail, and not documents or collections.** In the calmest run that printed its stages, a WAL append had a p50 of 0.47 and a p99 of 2.5, and a replication 0.98 and 3.5.
  In the worst intervals, the Log stage of several nodes ran for 7 to 32 ms at once, often beside slow lookups. Four of those disks are emulated on the same processors, so this host cannot tell the product's share.
- **A lead that I had no time for:** there the longest run of the Log stage was often twice its longest append. That may be only consecutive appends, or time in the write of the sync marker.
- **A document still takes 5 ms to commit,** after 0.7 to build its entry: 2.2 until a follower has it, 0.8 until it is written, and 1.7 for the sync. The log is ordered, so only a format that keeps large values outside of it removes that.
