# Client retries and hedging

"On a real cluster" revises the first design.

## Problem

A paused or isolated node closes no connection. With a 300 ms attempt timeout, the fifth of the terminals that
use it wait 300 ms, against p99 targets of 25 ms (follower) and 120 ms (leader). A short fixed timeout would
double the load at 40 ms round trips or 100 ms fsyncs. The load generator also runs 4,000 clients on the servers'
machine, so client CPU and file descriptors count.

All figures are rough: a shared 32-core machine and, except under "On a real cluster", mock fasthttp servers in the
same process.

## Waiting for a paused node

Five mock nodes answer after 1 ms; 1,000 clients make 7.5 calls/s each (Poisson) for 5 s; one node is paused
for 2 s. The wait runs from the scheduled time. Three runs; in the second, the descriptor table was grown first.

| Policy | p99, ms | Calls above 25 ms after the first 250 ms (runs 2, 3) | Requests per call |
|---|---|---|---|
| 300 ms attempt timeout | 240, 186, 229 | 673, 887 | 1.005-1.007 |
| Hedge after 3 x median, at least 10 ms (chosen) | 205, 15, 47 | 0, 24 | 1.009-1.027 |

Without a fault, hedging sent 1.000 requests per call at 1 ms latency, and 1.027 at 100 ms. That excess is one
hedge per client, which matches a first call hedged at the initial delay of 50 ms.

**Wrong guess:** that the hedge delay alone sets the wait. The first run had a p99 of 205 ms. The later runs
recorded when calls were slow: nearly all while the process opened its first connections (595 in run 3), and 24
at the start of the pause, when hedges took it past 2,048 descriptors. After a `dup2` to descriptor 16,000 at
start-up, these fell to 178 and 0. The likely cause is that Linux waits for an RCU grace period whenever it
doubles the descriptor table of a multi-threaded process. It was not profiled. Growing the table is a decision
for a process, so the library does not do it.

Chosen by reasoning, not measured separately:

- The median, not a high percentile. A terminal has few samples, and one election would raise its maximum for
  the next fault. Lasting slowness moves the median within five calls.
- The first attempt stays in flight. If the leader is paused and the entry node is not, that attempt is the one
  that the cluster resubmits. Three concurrent attempts reach a live node while two of five are paused.
- Each client has a random order of endpoints and timed penalties. A failed node's clients spread evenly, and
  return when the penalty expires. Staying with the last node that answered would collect all clients on the
  node that failed least recently.

## CPU per call

200 clients, 300 `handoff` transactions each, process CPU time including the mock server; three alternating runs.

| Transport | µs per call |
|---|---|
| net/http, one transport per client, no hedging | 135-138 |
| Own connections; a goroutine, timer and context for every call | 111-114 |
| Own connections; first attempt on the caller's goroutine under a read deadline (chosen) | 65-68 |

`BenchmarkCommit` (one client, sequential) first took 23 µs, 4 allocations and 1,011 bytes per call. The inline attempt reads
the socket once. After a timeout or a partial response, a goroutine continues the same exchange, so nothing is
sent twice. The inline wait checks the context every 20 ms, which bounds cancellation without watching it.

## On a real cluster

`bench --local --driver client --duration 13s --warmup 4s --keys 100000 --fault F`, with temporary counters in the
client. The load average was 13-22, and other builds ran meanwhile. Each figure is one run, and the runs did not
alternate, so the counts are better evidence than the latencies. Every run passed its checks.

With the leader paused, the first client had a p99 of 134 ms here, and in earlier runs 264 ms and, on a busy host,
1,036 ms. Every client hedges during an election, although four in five are on a healthy node, and a new connection
costs about 250 µs of CPU.

The first client opened 4,600-13,600 connections in the second of a leader pause, and up to 3,600 of them took
over 5 ms. Every hedge dialed, about 2,000 calls hedged a second time before the election ended, and the losers'
connections were closed. No hedge was denied by the budget and no node answered 429, which were the other suspects.

| Change, cumulative | leader-pause: gap; p90; p99, ms | Dials in a fault's second | Hedges in that second |
|---|---|---|---|
| None | 103; 24; 134 | 4,600-13,600 | 4,400-13,700 |
| 1. Standby connection, drained losers, second hedge after 20 delays | 119; 11; 120 and 96; 12; 89 | 36-1,968 (first run) | 2,500-9,100 |
| 2. Pooled request bodies (1,011 to 90 bytes per call), read deadline cleared | 78; 21; 117 | 299-1,195 | 2,100-7,700 |
| 3. No response parser (16 KiB) while an attempt waits; perf attached | 133; 14; 134 | 217-2,013 | 3,100-8,600 |
| 4. A slow call raises the next hedge delay | 67; 4; 67 | 101-766 | 2,000-3,200 |

The three parts of change 1 were not measured separately. The loser doubles as the probe: its node is avoided until
it answers, so no call waits for a paused node twice. Changes 2 and 3 show no gain in latency above the noise; after
change 2 a calm window had no garbage collection, where one had stalled the generator for 38 ms. Change 4 ends a
feedback loop: calls in the backlog after an election exceeded 10 ms and were hedged too. From change 2 on, the
nodes also had a newer election timeout rule.

| Final client | Result | Comparison |
|---|---|---|
| leader-pause | p99 67 ms, gap 67 | Plain driver 303, gap 63 |
| leader-cut | **p99 152 ms, misses 120**; gap 131 | Plain driver 291, gap 74 |
| follower-pause | p99 15 ms | First client 24; after change 1, 17 |
| follower-slow | p99 17 ms | |
| follower-kill | **p99 34 ms, misses 25**; gap 32 | Not measured |
| Calm | p50 2.7, p99 20, p99.9 39 ms; earlier builds p99 7-39 | No hedging 2.2, 11, 23; plain driver 2.3, 9, 17 |
| `--rate 0`, 5 s | 118,400/s, p99 72 ms; 484 hedges in the run | No hedging 130,700/s, 59 ms |
| `--link-delay 20ms`, 5 s | p50 100, p99 500 ms; about one hedge per client, at its start | No hedging 100, 520 |

Open:

- p99 follows the commit gap, and the gap was often longer than with the plain driver. Nodes add twice any lateness
  of up to 50 ms to their election timeout. Under leader-cut the peer links pass through the generator's process,
  which stalled for up to 36 ms (7 with the plain driver); 55 + 2 x 36 matches the gap. That is an inference.
  **Wrong guess:** that garbage collection explains it. Without any, the stall was 20 ms, the gap 95 and p99 144.
- Hedging is not free without a fault. A stall above 10 ms makes 1,000-3,000 calls hedge, on the same processors as
  the nodes, and the calm p99.9 was worse than without hedging in every run. A larger `MinHedgeDelay` was not tried.
- The 9% at saturation comes from one pair of runs. So few hedges cannot explain it; noise or the 4,000 standby
  connections might.
- The generator uses 109-127 µs per calm call, against 75 with the plain driver. Much of that is its processor
  count, 12 against 4: with 4 it used 87 µs, and with 12 the scheduler took 39% of a leader-pause profile.

## On an isolated machine

The open points above were measured again with nothing else running. Journal 19 has the final runs.

- The follower-kill miss did not recur: p99 8.6 ms, gaps of 5-10 ms. On the shared machine, the slow intervals of such a run began before the kill
  and between kills, so the 32 ms gap is attributed to other load.
- The leader-cut inference was right: the logs showed timeouts of 78-92 ms. Journal 20 has the new rule. The proxies remain in the generator's process.
- **Wrong guess:** that hedging causes the calm tail. Two alternating runs each:

| Client | p99, ms | p99.9, ms |
|---|---|---|
| No hedging | 6.4, 6.8 | 44, 41 |
| Hedge after 10 ms (the default) | 7.9, 6.9 | 47, 41 |
| Hedge after 16 ms | 5.1, 6.3 | 9, 34 |

Five of the six runs had one stall of 46-58 ms, four of them 5 s after the load began. The plain driver has none. The likely cause is a collection in the generator,
where 4,000 clients share one heap. A run with its collector off had no stall then, but one later on a busy host, so this is not proved. The default stays.

## A client ID across restarts

Numbering from 1 under a fixed ID returns an earlier process's outcome for an identical request, and the new write
is lost silently. Numbering from the clock fails if the clock steps back or two processes share the ID. A random
suffix depends on neither, and costs one request-table row per `Client`. `FirstRequestNumber` opts out.

## The stream

The request table retains 1,024 outcomes per client, so no design can have more unanswered transactions than that.
Sending one batch of up to 1,000 per HTTP request therefore stays near the limit of a full-duplex stream, and reuses
failover and hedging. The costs are the idle time between batches, and a new connection per batch, because the
server closes it after a stream. Full duplex was not built or measured.
