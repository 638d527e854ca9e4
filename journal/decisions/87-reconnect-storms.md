# 87. Reconnect storms

## Problem

Once TLS terminals timed out at 300 ms, each redialled, and goodput stayed at 300 to 500 tx/s. Terminals also accumulated on the
nodes with the longest uptime.

All runs are `bench --local --tls --keys 100000` at 30,000 tx/s, on 32 vCPUs at a load average of 36 to 94. In the five runs that
measured it, other jobs used 10 to 24 cores. Counts are usable. Waits distinguish recovery from collapse and no more, so **the latency
targets (250 ms for reconnecting terminals, 20 ms for the others and with leader kills) are not shown to be met**.

## The collapse

The server now skips a queued handshake whose client has closed the connection, and its queue turns from FIFO to LIFO once the
oldest entry has waited 100 ms. Permanent LIFO would lengthen the longest wait in a burst that fits within the timeout.

Wrong guess: that this was the whole cause. The generator had the same fault. It ran thousands of handshakes at once on 12 processors,
so its scheduler delayed connected terminals past their timeout too, and each of them added a handshake.

`--terminals 8000 --fault reconnect-half --duration 6s`, one run each. A temporary probe split the requests of the 300 ms after a fault.

| Changes, cumulative | Committed/s | Retries | p99 of reconnecting terminals | p99 of connected ones |
|---|---|---|---|---|
| The server's queue | 7,254, without recovery | 51,493 | 15 s | 15 s |
| Generator: handshakes on 3/4 of its processors, FIFO; 20 processors | 18,186 | 48,485 | 6.2 s | 322 ms |
| Started handshakes first, and the timeout starts at the dial; 12 processors | 29,702 | 2 | 968 ms | 142 ms |
| 20 processors | 29,733 | 0 | 617 ms | 122 ms |

A repetition of the last row on a saturated host (send lag p99 of 140 ms) gave 5.5 and 2.7 s. The wait for the generator's processors
counts in every reported latency. The server's change was not measured alone against a corrected generator.

## The cost of a handshake

In one profile of 2,000 full and 2,000 resumed handshakes, the server used 0.55 ms each and the client 0.83 ms. The hybrid key exchange
is half of both. So 4,000 handshakes cost a generator 3.3 s of CPU, which is 220 ms on 15 processors by extrapolation, and each of five
nodes 110 ms on four. One host can hardly show 250 ms.

| Option | Verdict |
|---|---|
| Ticket keys shared by nodes, or stored across restarts | Rejected. TLS 1.3 repeats the key exchange, so the server gains nothing ([22](22-tls.md)). A removed member or a copied disk would hold a key that forges sessions with any client certificate |
| X25519 without ML-KEM | Rejected. It gives up post-quantum secrecy |

## Rebalancing

| Option | Verdict |
|---|---|
| A maximum connection age | Rejected. An age that follows a fault every 3 s costs over 1,000 handshakes a second without any fault |
| Only the plain driver returns to its first node | Rejected. It changes the benchmark and helps no user |
| Close the connections accepted during an outage, from 500 ms after the member's link is back | Built and replaced. The member needed 1.3 to 2.1 s to become current, so terminals returned too early |
| The same, from 500 ms after the member reports that it is ready | Chosen |

With `--fault leader-kill --duration 15s`, the node with the most of 4,000 connections reached 2,600 without rebalancing and 1,287 with it.
Even shares are 1,000 while one node is down. The effect on p99 is below the noise: five adjacent pairs, without and with, gave
94 and 322, 20 and 22, 28 and 279, 130 and 56, and 13,959 and 16,122 ms. The last four pairs had their data in memory. The p99 followed the
generator's send lag, whose p99 was 2 ms in the best pair and about 100 ms in the worst.

A client must select its node again after `Connection: close`, as a load balancer does, and as the plain driver now does.
The terminals of a paused node leave before its peer links close, so nothing returns them. A new member gets new connections only.
