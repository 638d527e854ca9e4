# Figures on separate machines

The first sections are from an earlier build. [Ten clusters](#ten-clusters-together) and the sections after it are from
commit 37eed33.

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

## Ten clusters together

Commit 37eed33 with the defaults of `init`, so TLS and a token. 50 servers and 10 clients of 8 cores each started
`ledgerkv bench --endpoints URLS` within 0.2 s of each other. The second run was added to sample the processors.

**In each run nine of the ten clusters held the full rate, and one did not.** The full rate is about 29,700 committed
tx/s, since the workload refuses 1%. All twenty passed the checks of `bench` and `audit verify`, had equal sealed chunks
on their five nodes, and held no election.

| Cluster | Run 1: tx/s | p50 | p99 | Run 2: tx/s | p50 | p99 | Leader's idle; stolen time in run 2 |
|---|---|---|---|---|---|---|---|
| 0 | 29,714 | 18 | 54 | 29,757 | 78 | 799 | 25%; 20% |
| 1 | 29,705 | 30 | 137 | 29,679 | 19 | 54 | 37%; 7% |
| 2 | 29,711 | 29 | 104 | **28,600** | 451 | 5,538 | 23%; 14% |
| 3 | 29,684 | 20 | 82 | 29,729 | 28 | 174 | 28%; 8% |
| 4 | 29,727 | 18 | 52 | 29,700 | 29 | 174 | 28%; 8% |
| 5 | **26,756** | 104 | 15,860 | 29,664 | 21 | 77 | 38%; 4% |
| 6 | 29,687 | 17 | 64 | 29,731 | 18 | 55 | 35%; 5% |
| 7 | 29,720 | 30 | 131 | 29,719 | 14 | 41 | 38%; 0% |
| 8 | 29,698 | 18 | 82 | 29,724 | 14 | 44 | 49%; 0% |
| 9 | 29,717 | 17 | 57 | 29,703 | 12 | 40 | 47%; 0% |
| Sum | 294,119 | | | 296,006 | | | |

The wait follows the time that the hypervisor takes from the leader's machine. Cluster 5's leader in run 1 took 38 s for
the store flushes that took its followers 12 to 14 s. In run 2 that machine was a follower with 18% stolen time, and the
cluster held the rate. So an 8-core leader has little reserve here, and nothing moves leadership off a slow machine.

`ledgerkv fleet status` over all ten took 0.16 s under load and 0.07 s after run 1, with ten `ok` and `5 agree`. After run 2
it reported cluster 0 as `degraded`, correctly: see [the lagging follower](#a-lagging-follower-did-not-catch-up).

## The scenarios again

The same machines and commit, with plain HTTP as before. All scenarios ran at once, on different clusters, and passed
the same checks. The cells compare with [the first table](#30000-txs).

| Scenario | Committed tx/s | p50 | p99 | p99.9 | Longest commit gap | Elections |
|---|---|---|---|---|---|---|
| Calm | **26,293**, 29,722, 29,705 | 6,980, 14, 15 | 14,549, 38, 44 | 16,908, 88, 88 | 57, 14, 25 | 0, 0, 0 |
| Leader SIGKILL, 20 times | 29,706, 29,687, 29,680 | 26, 21, 33 | 363, 266, 602 | 659, 598, 1,057 | 109, 161, 104 | 20, 22, 22 |
| Round trip of 40 to 60 ms | 29,672, 29,690, 29,694 | 126, 128, 120 | 524, 532, 469 | 774, 770, 668 | 19, 21, 25 | 0, 0, 0 |
| 100 ms fsync (60 IOPS), one cluster, 5,000 offered | 5,005 | 553 | 3,015 | 4,227 | 382 | 0 |

The third row used `--terminals 8000 --keys 100000 --attempt-timeout 1s`, and the fourth `--rate 5000 --keys 100000
--attempt-timeout 3s`. The leader of the first calm cluster was the machine with 20% stolen time in the table above.
The stability targets are met. The latency targets, which are for one host, are missed as before.

## A lagging follower did not catch up

In run 2, a follower of cluster 0 fell behind early and then received only about two thirds of the load. It was 336,000
versions behind after the load, although its own machine was over 90% idle. Its ledger was correct, and complete seconds later.

**Cause.** The leader read a lagging follower's entries on the Maintenance stage, 8 MiB at a time. A lagging follower also
stops the WAL from reusing segments, so the same stage zero-fills a 16 MiB segment, with 64 syncs, about every second. Where
those syncs fill the second, each read waits for a whole segment, and the lag sustains itself. This is inferred from the code
and the experiment below; the slow leader itself was not profiled.

**Fix.** The reads have their own stage, Backlog. They can then overlap `Trim`, whose request for the write lock would
block the loop's reads behind a slow one, so `Trim` first waits on another mutex. `TestLaggingFollowerIsServedOutsideLoop`
and `wal/TestStalledBacklogReadAndTrimDoNotBlockEntries` each fail without their half.

A follower was paused for 8 s at 30,000 tx/s, with the leader's disk at 400 IOPS. Its lag in thousands of versions, every 2 s:

| Build, in the order of the runs | Lag |
|---|---|
| Before | 210, 181, 153, 110, 69, 0 |
| After | 207, 0 |
| Before | 224, 172, 56, 0 |

That is one run after the fix, and too few for a figure. Three other experiments could not separate the builds. Without a limit the
old build needed at most 6 s after a pause of 6 s. With the limit on all five disks, the follower's own disk set the pace. With 4 MiB
chunks and a snapshot every 5,000 versions, the limited node could not keep up itself.
