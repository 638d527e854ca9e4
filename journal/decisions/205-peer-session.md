# 205. A peer session with a measured window

## Problem

A stream ended with its TCP connection, and its windows and timeouts were constants. Four cases showed stalls: a flapping link never carried an entry of 1.4 MB, a TLS link of 8 kB/s
never carried 40 kB, a leader behind links of 200 kB/s stayed while no write was answered, and a shared queue of 2.5 s at 40 kB/s stopped commits for 35 s.

## Design

| Choice | Alternative, and why not |
|---|---|
| Resume at a byte | Resuming at a frame repeats a fragment that was sized for the old rate. After a sudden slowdown that one never arrives |
| Lanes in one data connection | A connection for each lane costs a second write and read per round and follower, since replies and entries share one today. It also cannot bound what bulk data puts into a shared queue |
| A frame of release 0.2.0 is a frame without flags | One decoder serves both, and the old framing is three conditions in the sender |
| Acknowledgements on request, per quarter window and per 200 ms | One for each read would double the system calls of a link |
| The window competes for 250 ms of queue | A purely delay-based window starves beside a file copy or any loss-based flow. Neither was built for real; the limit went from 100 to 400 to 250 ms with the model test of `linkmeter` |
| Send accepts messages while a session has no connection | Otherwise each cut loses the messages of its duration, and their producers repeat large ones |

[docs/internals/peer-transport.md](../../docs/internals/peer-transport.md) has the resulting rules.

## Steps

The longest time without a commit in `shared_link_queue_interrupts_commits`, whose limit is 15 s. Each row adds to the previous one. The machine was busy, and a row is one run unless it lists more.

| Change | Seconds | What the trace showed next |
|---|---|---|
| Session, window, fragments, no closing after a failed probe | 35 | 1,400 packets of about 70 bytes filled the queue |
| Periodic messages spaced by the round trip; a leader without a majority keeps its term | 30, 32 | Overlapping SYNs of twelve stalled streams; producers released 1 MB whenever the congestion flag cleared |
| Producers get a budget in bytes; slower SYNs while the peer is heard | 24 | The rate needs two samples, which took 9 s, so the window stayed at 1.4 MB |
| The smallest window while the control delay is long | 18 | Route queries and their answers took a large share of the link |
| One route query per round trip | 30, 5, 11, 20 | Followers dropped an append that asked for an election, and Raft repeated 45 kB as one message |
| Followers whose elections fail keep such entries; appends no larger than the budget; the smallest window 8 KiB and the smallest budget 4 KiB | 4, 4, 3, 7, 6 | |

`flapping_link_never_carries_large_entry` passed with the session and a source that does not queue a second copy of a part.
`slow_tls_link_never_carries_backlog` then still failed: heartbeats alone exceeded its link. With their spacing it passed in some runs, and it passed in every run, after 6.5 to 6.8 s, once repeated bytes went out in records of 1 KiB.
`stalls_beside_a_slow_leader` had 0 successful writes with the session, 0 and 265 with the new saturation rule, and 845 to 890 once the budget kept batches small. The rule waits longer after a large batch.

## Wrong guesses

- That the window alone would protect the control traffic. The queue was filled by the control traffic itself, and by handshakes.
- That a new minimum round trip should be adopted as soon as this node has little in flight. The queue was that of the other nodes, and the window then sustained it.
- That a leader should propose nothing while it lacks a majority. That made `TestH20` lose its uncommitted write, and one passing run was no evidence. Keeping the entries on the follower has the same effect.
- Compression made two cases pass without a transfer, because their values were one repeated letter. They now use random bytes.

## Not done

The simulator feeds the same estimator, but its streams have no window, resumption or compression. Writes still wait in the order of arrival, so goodput under a lasting overload of the links can be zero.

## Cost and effect at the full rate

Five nodes with TLS and 30,000 handoffs a second on an otherwise idle 32-core machine, three alternating runs of 7 to 12 s. The new build is the old one with only the changes of this entry, 206 and 207.
A star marks a run in which the host withheld much CPU time. The old build had more of those, so no small gain is established.

| Figure | Old | New |
|---|---|---|
| Leader kills: node CPU per handoff, µs | 351\*, 333\*, 329\* | 331, 326\*, 315 |
| Leader kills: median commit gap, ms | 26\*, 4.1\*, 11.7\* | 4.7, 4.3\*, 4.7 |
| Leader cuts: median commit gap, ms | 75\*, 15.0\*, 17.6\* | 15.5, 22.6\*, 18.5 |
| Leader cuts with `--same-node-retry 300ms`: p99, ms | 3,736\*, 309\*, 309\* | 13.6, 153\*, 17.7 |
| `--stall 100ms` at 10 ms and 150 Mbit/s: refusals | 2,411\*, 3,458\*, 1,464\* | 0, 0\*, 0 |
| The same: p99 wait, ms | 2,458\*, 647\*, 1,491\* | 590, 705\*, 549 |
| Stalls of 100 ms without a limit of the bandwidth, with a model tester's generator: p99, ms | 1,064\*, 317\*, 555\* | 106, 113\*, 106 |
| `--outage a --outage-start 3s`: commit gap, ms. Every run was invalid, because the proxies lagged | 546, 2,760, 3,376 | 1,966, 1,861, 1,905 |

The last row misses the target of 100 ms. Before the outage, about 630 bytes per commit crossed to site b against 381 to site c, so site b got a second copy and was behind when it was needed.
The probable cause is that the benchmark adds its delays only 6 s before the outage, while sites are inferred from a minimum round trip that takes 5 to 10 s to rise. That was not confirmed. At 3,000 handoffs a second, the same case had a gap of 97 ms in one run.
