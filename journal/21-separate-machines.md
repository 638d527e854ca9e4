# Figures on separate machines

Commit b4c92e9, default settings, plain HTTP, `CGO_ENABLED=0`. Each cluster had five servers and two clients, all
8-core virtual machines. Every scenario ran once on each of three such clusters, from empty disks, so the three
values in a cell are different hardware. Every run passed the checks of `bench` and `audit verify`, and the five
replicas' sealed chunks had equal SHA-256.

**These figures bound the product from below.** Traffic passes through a software tunnel on each machine, and the
processors differ by up to a factor of two. In one sample at 30,000 tx/s, the tunnel took 89% of a core on the client
and 34 to 60% on the servers, which were 43 to 70% idle. A TCP handshake from the idle client took 2.5 ms at best and
3.5 ms at the median. A write needs two round trips through the leader, and three through a follower.

## 30,000 tx/s

    ledgerkv bench --endpoints URLS

That is `handoff` from 4,000 connections for 60 s with the plain driver. A script on each server signalled the leader
every 3 s, 20 times, and restarted or resumed it after 1 s. Every run committed 29,650 to 29,750 tx/s; the rest are the
workload's refusals. Times are in ms.

| Scenario | p50 | p99 | p99.9 | Longest commit gap | Elections | Target on one host |
|---|---|---|---|---|---|---|
| Calm | 11, 15, 31 | 37, 69, 95 | 94, 134, 146 | 13, 42, 26 | 0, 0, 0 | p50 2, p99 5 |
| Leader SIGTERM | 21, 12, 24 | 481, 101, 827 | 1,114, 250, 1,458 | 72, 78, 496 | 20, 20, 20 | gap 15, p99 20 |
| Leader SIGKILL | 22, 15, 21 | 342, 206, 373 | 565, 350, 938 | 104, 100, 90 | 20, 20, 20 | gap 30, p99 50 |
| Leader SIGSTOP | 17, 16, 22 | 279, 201, 309 | 385, 340, 414 | 174, 140, 139 | 21, 21, 20 | gap 85, p99 300 |

All targets are missed here, except the p99 of two SIGSTOP runs. Calm runs used 312 to 327 µs of node CPU per
transaction, without the tunnels.

The guess that one client's tunnel causes most of this was only partly right. With the load split over both clients
(`--rate 15000 --terminals 2000 --keys 500000` each), a cell gives both clients' values:

| Scenario | p50 | p99 | Longest commit gap |
|---|---|---|---|
| Calm | 9/8, 20/20, 12/12 | 26/21, 62/63, 41/41 | 30/18, 26/22, 18/18 |
| Leader SIGTERM | 10/11, 20/21, 15/15 | 52/1,270, 175/189, 144/270 | 61/133, 86/86, 154/154 |

Two clients of one cluster saw a p99 of 52 and 1,270 ms, so that tail arose outside the servers. Over all runs, each
client retransmitted 209 to 5,793 SYNs, while no server's accept queue overflowed. The probable cause is that the
tunnel drops packets when hundreds of terminals reconnect at once, which costs each a 300 ms attempt. No packet trace
confirms it.

In 9 of about 120 SIGTERMs, the next process listened only 2.2 to 5.6 s later, against 1.0 to 1.1 s otherwise. Eight fell
at about the same point of the workload on different clusters, so closing the store may wait for a compaction. This was
not confirmed. Leadership had been handed over by then.

## Saturation

| Load | Committed tx/s | p50 | p99 |
|---|---|---|---|
| Both clients, `--rate 0 --terminals 2000 --keys 500000 --duration 30s` | 83,372, 75,944, 66,963 | 45 to 60 | 89 to 110 |
| One client, `--rate 0 --workload handoff-stream --duration 20s` | 108,781, 70,432, 81,866 | 45, 70, 61 | 86, 120, 108 |

The runs are shorter than 60 s to fit an 8 GiB disk. The first row adds two runs that started together, and so slightly
overstates the rate if their intervals differed. No run had an election. The targets of 120,000 and 300,000 tx/s are
missed. Both are closed loops, with 4,000 and 5,120 transactions outstanding, and deeper pipelines were not tried.

## Stability at a round trip of 40 to 60 ms

The delay applied between servers. Both clients ran `--rate 15000 --terminals 4000 --keys 100000` for 60 s. Each cluster
**kept its first leader** and committed over 29,700 tx/s. p50 was 121 to 136 ms, p99 485 to 639 ms, and the longest
commit gap 33 ms. [The promise check](18-promise-check.md#slow-disks) covers 100 ms fsyncs.
