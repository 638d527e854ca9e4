# 97. Relaying and refusing

## Problem

A node without a link to the leader held its requests for 750 ms, past the terminal's 300. One that could hear the leader but not reach it held them until their own deadline.
The conditions of the runs are those of [96](96-failure-detector.md), on a shared host. Times are in ms.

## Options

| Option | Verdict |
|---|---|
| Refuse after 15 ms without a leader | Rejected. Each election with a second round would make all 4,000 terminals reconnect |
| Relay all traffic, entries and votes too | Rejected. The node would also serve reads, but the rejoin rules would rest on messages that no connection authenticates |
| The peer submits the requests as its own | Rejected. It would work with a leader of 0.1.0, but the peer must then hold state for each request |
| A stateless envelope for requests and replies | Chosen. It is one more network path, and the network could always duplicate and reorder |
| The leader tells a follower that it hears nothing from it | Not built. Missing replies show the same sooner under light load |

One query to all peers decides between relaying, holding and refusing. The query to the leader uses the connection of the requests. On the control connection it missed a stalled
data stream: with 1% loss and 200 ms retransmissions, the simulator had 37 writes above 20 ms, and then at most 4.

A change of route resends every held request. So the wait for the leader's answer starts once the earlier requests would have left at 20 MiB/s. Otherwise large values on a slow link
would be sent again and again.

## Results

| Fault | p99 | Retries |
|---|---|---|
| `link-cut`, first build | 20 | 0 |
| `link-flap`, three faults | 10 | 0 |
| `follower-cut`, at a p50 of 8.6 and a send lag of 4.5 | 72 | 2,998 |
| `follower-cut` on a later build, at a p50 of 6.5 and a send lag of 3.5 | 39 | 3,202 |
| `link-cut --rate 1000 --terminals 200 --duration 6s` without reserved cores: 0.1.0; this build | 340; 15 | 90; 0 |
| `follower-cut`, likewise | 200; 32 | 40; 92 |

**Wrong guess:** that all timeouts should include the jitter. A follower that had just caught up then waited 96 ms, although a needless relay costs almost nothing, and a cut leader refused after
70 to 110. The relay now ignores jitter, and the refusal counts it once. In the last run a cut leader refused after 37 to 45.

**A fault of the first build:** replies to writes did not count as replies, so each busy node queried without end and offered no relay. The simulated load was too light for requests to overlap.

Terminals that left a cut node never returned, since its connections to the peers stay open, and each later leader had more of them: 5,423 retries for four cuts. A burst of new connections now makes a node ask
every member whether it is ready, which starts the rebalancing of [87](87-reconnect-storms.md). The next run had 3,245.

## Packet loss

One connection on loopback, 4,000 messages of 400 bytes at 2 ms apart, 1% dropped by a socket filter, 250 kernel ticks a second, two alternating runs each:

| Socket options | Median delay of a lost message | Longest |
|---|---|---|
| Default | 207, 208 | 417, 424 |
| `TCP_RTO_MIN_US` 10 ms, `TCP_DELACK_MAX_US` 8 ms | 19, 19 | 24, 37 |

With them, `leader-loss` had a p99 of 12 and no retry. An earlier run had 64 and 282 retries, probably from the false starvation of [98](98-slow-nodes.md).
Client connections keep the default, because a terminal delays its acknowledgements by 40 ms, and a shorter timeout would resend responses that have arrived.

## What is left

After a real cut of a second, TCP's backoff keeps the links down for another 1 to 2 s, as seen on separate machines. The node refuses or relays meanwhile.
