# 490. A slow node is judged by its result

[493](493-only-a-local-delay-is-evidence.md) has replaced the measure and its thresholds.

## Problem

A follower with half of its CPU time, and a leader with slow reads, answered within their clients' timeout and kept their terminals, whose waits reached 165 s and 17 s.
Each detector looked for one cause. The target is the full rate and at most twice the calm p99 after 10 s, with any one node at half its CPU or a tenth of its disk or link.
[slow-nodes.md](../../docs/internals/slow-nodes.md) has the rules. Options without figures were judged by reading, and not built.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| The measure | The mean time of small writes, plus an estimate of their wait in the socket | The median misses a node that stops between fast writes. Kernel timestamps cost every request, and miss the wait outside a virtual machine |
| The reference | The upper median of the peers, in which a slow peer is infinitely slow | Without that, each node that sheds leaves the comparison, and the next slowest follows, down to one node |
| Distance | It raises only the node's own limit | Subtracted on both sides, it makes the leader's site look slow, since a commit offer answers a distant node within its round trip |
| The exchange | A query after a sample that could be slow, so a calm cluster sends nothing | Periodic reports cost an idle fleet. The answer reuses a field of the detector's message, because earlier releases reject a longer one |
| Moving a terminal | One 503 | After `Connection: close`, a plain terminal dials its first node again. Refusing all writes leaves a client with one endpoint unserved |
| Recovery | A hold time that grows fourfold, and lasts while the loop is late | Keeping some terminals as probes leaves those behind without bound. Synthetic writes would enter the ledger, and not show the node under load |
| A leader that stalls | A comparison with its own earlier samples, unless its CPU usage has risen | Its peers are no reference, since it delays them all |

**No detector was deleted.** Starvation acts in 30 to 200 ms where this needs 4 s. Slow syncs of the leader delay reads and no write. Stalled disks, stalled commits and saturated links delay all nodes alike, or complete no write to measure.

## Wrong guesses

- **That a node can time its own writes.** The first version passed the three cases, and did not shed at the full rate (second row below). Only the 3% of requests that are in flight at a stop see it. The others wait in their sockets.
- **That the minimum round trip is a distance.** A node that ran for 10 ms in 710 measured up to 1.6 s, which excused its writes. One of five runs beside a leader of an earlier release failed, and six of six passed after the correction.
- **That a stalled leader needs the margin for noise too.** Its mean rose from about 2 to 8 ms, and the version with that margin did not transfer.

## Measurements

`experiments/slownode/measure.py` runs 30,000 handoffs a second from 4,000 plain terminals with TLS and an attempt timeout of 3 s, on five nodes with 100,000 keys. One node is stopped and continued for equal times.
**Each row is a single run on a 32 vCPU machine that other jobs kept busy**, and the builds did not alternate three times, for lack of machine time. The figures are the p99 in ms of the median interval. Every run kept the full rate and passed its checks.

| Build | Stopped node, and length of a stop | Calm | After 10 s | Response |
|---|---|---|---|---|
| Before | Follower, 50 ms | 10.7 | 60.0 | None |
| Without the wait in the socket | Follower, 50 ms | 9.7 | 55.2 | None |
| After | Follower, 50 ms | 6.2 | 7.7 | 800 terminals left between 3 and 6 s, with one retry each. They returned about 6 s after the fault had ended |
| After | Follower, 50 ms | 5.6 | 8.9 | They left in the same time |
| After | Follower, 20 ms | 5.6 | 5.9 | The detector of starvation was first |
| Without the wait in the socket | Follower, 5 ms | 6.5 | 11.3 | None |
| Before | Leader, 5 ms | 4.1 | 21.7 | None |
| Without the leader's comparison | Leader, 5 ms | 3.9 | 17.9 | None |
| With the margin for noise | Leader, 5 ms | 5.3 | 17.7 | None |
| After | Leader, 5 ms | 6.9 | 10.4 | One transfer after about 3 s |

A closed loop of 4,000 terminals, at 78,000 to 104,000 a second with the leader's loop late for 60% of the time, caused no verdict, retry or election.
In two runs that had collapsed, with each node pinned to three cores that other jobs used too ([492](492-who-sustains-the-retry-storm.md)), one node was found slow in each. Whether it really had less CPU time was not measured.

**The target is not shown for a disk or a link.** A disk was slowed only in the cases and in [491](491-each-key-is-read-once.md). One run had `--sites 4+1 --link rtt=1ms,mbit=100` from its start, so it has no calm figure, and the benchmark rejected it.
It kept the full rate at a p99 of 16 to 19 ms. After about 20 s the lone node's writes became slow and it shed, with a p99 of 49 ms. Its terminals were in its site, and then needed the same link: **a node cannot tell whether its clients share its bottleneck.**

## Cost

A slow node refuses writes that it could have served, and is not ready for 10 s to 10 minutes. A cause that shows only under load is tested again at the end of each hold time, which costs a fifth of the terminals about 7 s of slow writes.
The commit path gains two additions per write, and one atomic load.
