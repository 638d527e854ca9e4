# 96. One adaptive failure detector

## Problem

A paused or cut-off leader cost 55 ms, although an election takes about 3. Three lower constants had given gaps of 20 to 24 ms, but they would depose
every leader on a busy host. Eight mechanisms in `consensus` dealt with timing, and five could be disabled without a failing test.

Unless a row says otherwise, runs are `bench --local --tls --keys 100000 --warmup 6s --duration 12s` at 30,000 tx/s with four faults, on 20 reserved vCPUs of a
**shared host**, once each. The p50 was 3 to 8 ms, and the generator's send lag had a p99 of 1 to 8 ms. They show that a mechanism works, and are not timings of the product.
Times are in ms.

## The budget

With a fault every 3 s, 1% of the requests are 30 ms of traffic. So a p99 of 20 allows a full stop of about 45 ms, or 150 ms on one node of five. The gap of 20 is
the stricter target, and leaves about 13 ms for detection.

## Design

| Option | Verdict |
|---|---|
| Raft heartbeats every 2 ms | Rejected. Each is answered, and may cause an append: at least 4,000 more messages a second. A follower of 0.1.0 would derive a timeout of 10 from the hint |
| An unanswered keep-alive on a link that was silent for 2 ms | Chosen. Under the main load, entries and acknowledgements replace most of them |
| Phi accrual, from the mean and variance of the gaps | Not built. One needless election in ten minutes is one gap in 300,000, and a variance says nothing about that tail |
| A decaying maximum with one half-life | Rejected. A long one keeps every hiccup in the next failover, and a short one repeats the needless election |
| Two maxima: any delay for seconds, and a stall that caused an election for ten minutes | Chosen |
| Keep-alives from a second goroutine while the loop is blocked | Chosen, for at most 100 ms. It separates a stall of the loop from a pause of the process |

The price of the long memory is that one needless election raises the next gaps, to at most about 80, for ten minutes and more.
One run with pauses had five elections for four faults, and a median gap of 69. Its logs were not kept, but on separate machines the one needless election in 18 kills hit a new leader during
the reconnects. So a stall in a leader's first 5 s now only doubles what is remembered, starting from 7.

## The mechanisms of 0.1.0

Each kept one has a mutation that its test detects, in `mutations_detector.go` unless the row names another test.

| Mechanism | Decision |
|---|---|
| Jitter term of the timeout | Kept. It no longer includes the delay of the follower's own loop |
| Commit-latency term | Kept as a lower bound instead of a summand. A one-way stream has no gaps because of a round trip; the reason is the cost of an election |
| Held vote requests | Kept. They matter more now that each follower has its own timeout |
| Acknowledgement suppression | Kept. It is no failure detection: without it, each commit notice is acknowledged too |
| Named successor | The hint is kept, and its algorithm (apply latencies, sampled over 250 ms) is deleted. `chooseSuccessor` now serves both uses |
| Apply-lag rank | Deleted. The leader does not name a lagging follower |
| Transfer on steal time | Deleted for the rule of [98](98-slow-nodes.md), which also sees CPU quotas. That rule ignores a steady 15% of steal time, whose transfer had gained 10 ms of p99 in one run |
| Stalled-disk transfer | Kept, in the detector; `TestH32LeaderWithStalledDiskStepsDown` |
| Exit connection | Kept. Its descriptor fault had been fixed already; `TestHolderLeavesTheMainThreadsDescriptorsShared` |

`consensus.Node` went from about 80 methods to 31. The disk state, the outbox, the election, the leadership, the succession and the rejoin have their own types.

## What the runs changed

| Build, cumulative | Fault | Timeouts of the four followers at one fault | Median gap | p99 |
|---|---|---|---|---|
| First, two runs | `leader-cut` | 15, 35, 38, 40 | 28, 39 | 37, 73 |
| Shared suspicion, earlier refusal; send lag 7.5 | `leader-cut` | 25, 28, 31, 41 | 39 | 181 |
| Clients return after a cut ([97](97-relay-and-refusal.md)); unrelated changes to the loop's timer | `leader-cut` | 10, 17, 18, 21 | 27 | 31 |
| The same | `leader-pause --driver client` | 10, 10, 10, 10 | 19 | 16 |
| Nearly final | `leader-kill` | Not used | 9 | 33 |
| The same | `leader-cut-in` | 39, 42, 42, 50 | 90 | 81 |
| No margin in the leader's own timeout; send lag 6.7 | `leader-cut-in` | Not recorded | 40 | 109 |
| The same; send lag 5.1 | `leader-cut` | 71, 76, 104, 105 | 47 | 122 |

**Wrong guess:** that the followers would measure the same jitter. Most of it arises on one link or in the receiver, and the third of four timeouts decided the gap. A follower now
halves its margin when a peer suspects the leader too. In the second row, all four acted within 4 ms. Its gain alone is shown only in the simulator.
Cuts pass all peer traffic through proxies in the generator, which adds jitter that a pause does not have.

**Wrong guess:** that every follower sees a stalled leader return. It often steps down before it sends anything to most of them, so the simulator had a second needless election.
The new leader now learns the stall and announces it.

A leader that can send but not receive has a gap of 25 in the simulator, against 14 for the other cuts, because two timeouts run in turn. To act on its first report would let one
stall of two followers depose the leader of three nodes.

## Costs

| Check | Result |
|---|---|
| Overload, `--rate 0`, 10 s | 83,868 tx/s; no election |
| Nodes and generator on two cores, `--rate 0 --terminals 500`, 15 s | 7,908 tx/s; no election |
| Production profile with 2 million keys, 30 s, overloaded (p99 766, longest gap 48) | No election and no retry |
| The same on a later build (p99 30) | None under the handoffs, where the second goroutine covered at least two stalls of 9 to 12. One as the bulk load began, when the whole process stalled for about 55 |
| `--sync-delay 100ms --rate 5000`, 20 s, load average 60 to 100 | No election |
| `--link-delay 20ms --link-jitter 10ms --rate 5000`, 20 s, the same load | None in the measured time. One in the warm-up was the false starvation of [98](98-slow-nodes.md) |
| Ten calm minutes at 4,500 tx/s without reserved cores, load average about 50 | No election; 73 retries |
| Three calm minutes likewise, at a load average of up to 90 and a p99 of 3.6 s | No election; 1,734 retries |
| Twelve seconds of `follower-cut` | One needless election in one of two runs, after a stall of about 25 |
| Idle `ledgerkv dev`, five nodes, 60 s, side by side | 19.5 ms of CPU a second, against 21.7 before this work. Release 0.1.0 has 15.6, so that increase has another cause |
