# 111. Round trips per commit

## Problem

A write through a follower takes three round trips: terminal to entry node, entry node to leader, and leader to a majority.
Four of five terminals are on followers.

## Options

| Option | Round trips | State |
|---|---|---|
| Terminals move to the leader, which each response names | 2 | Built as the variant `leader-direct` |
| Followers send their acknowledgements to each other, and the entry node answers once it sees a majority | 2.5 | Not built. It adds 12 messages to the 8 of a batch. The leader could also confirm a read below an index that a follower has already acknowledged to a client, so reads would have to wait for the end of the log |
| A terminal sends to the leader and receives from a follower | 2 | Not built. It needs two connections and a protocol other than HTTP |

## Runs

`--link-delay 1ms --terminal-delay 1ms` on the shared host of journal 108, one run each. The generator's timers fire late, so a round trip took more than 2 ms.
The runs with `--fault leader-kill` lasted 7 s and had two kills.

| Design | Fault | p50, ms | p99, ms | Retries | CPU, µs |
|---|---|---|---|---|---|
| Product | none | 11.4 | 22.8 | 0 | 245 |
| `leader-direct` | none | 9.2 | 21.3 | 0 | 216 |
| Product | kills | 11.6 | 38 | 1,632 | 234 |
| `leader-direct` | kills | 11.8 | 553 | 8,128 | 258 |

## Decision

The product keeps three round trips. Moving to the leader saves one at the median, but a kill then disconnects every terminal, and most make two TLS handshakes to reach the
next leader. The p99 while leaders fail is the figure that matters. The leader would also do the client work of all five nodes.

A client with an open connection to every node would avoid the handshakes, for five times the connections. That was not built.
