# A large state and faults on separate machines

Five 8-core servers and one client, TLS, no archive, 4,000 terminals and 30,000 tx/s. The [software tunnel](46-latency-between-machines.md) gives a p50 of about 10 ms by itself. The hypervisor took up to a quarter of a
machine's CPU time, and that changed within minutes. Runs alternated with release 0.1.0. Times are in ms, and every listed run passed the checks of `bench`.

## Is a large state's p99 within 1.25 times a small one's?

    GOGC=off GOMEMLIMIT=24GiB GOMAXPROCS=6 ledgerkv bench --credentials DIR --dataset d --keys KEYS --distribution uniform --warmup 10s --duration 25s

A cgroup held each node's page cache at 700 MB, against 3 GB of store with 16 million keys. Each large run followed a restart of all nodes with empty caches. Each small run loaded its million keys first, and so started warm.
That favours the small state.

| Build | p99, 16 million keys | p99, a million keys | Ratio of the medians |
|---|---|---|---|
| d6a7b1b, any leader, default `GOGC` | 52, 64, 72 | 33, 45, 43 | 1.5 |
| 0.1.0 beside it | 109, 63, 84 | 52, 42, 40 | 2.0 |
| 23f3d62, stopped early because the client had 14 to 18% of steal time | 59, 57 | 60 | |
| 0.1.0 beside it | 309, 172 | 61 | |
| **8ef3be4**; the last three pairs without 0.1.0 | 82, 25, 40, 45, 39, 35 | 30, 117, 26, 75, 26, 22 | **1.4** |
| 0.1.0 beside it | 4,096, 114, 68 | 28, 61, 32 | 3.6 |

**No.** The last two pairs had the same leader and at most 2% of steal time on it and on the client, and gave 1.49 and 1.55. The runs with 82, 117 and 4,096 had 8 to 13% on the leader, and the one with 75 had another leader.
The series of 23f3d62 suggested that the target was met; the client's noise had hidden the difference.

| Stage: mean / p99 | d6a7b1b, first large run | The same build, small |
|---|---|---|
| Prefetch | 0.83 / 4.5; in the other runs up to 2.6 / 17 | 0.31 / 1.9 |
| Batching; evaluation | 0.87 / 2.6; 0.22 / 1.3 | |
| WAL sync; replication | 0.56 / 2.3; 3.3 / 8.6 | |
| Round trip from the entry node | 8.0 / 20 | 7.7 / 19 |

With fingerprints, the last two pairs had a prefetch of 0.41 / 2.0 and 0.70 / 4.7, against 0.22 / 1.0 and 0.17 / 0.9. The nodes used 320 µs of CPU per handoff against 260, and the leader's machine was 43% idle against 56%.
The remaining difference was not profiled.

## Faults

    ledgerkv bench --credentials DIR --keys 200000 --event-keys 200000 --warmup 8s --duration 30s

A cut dropped all packets between the leader and its peers for 1 s. Cuts and power losses hit three different leaders per run, so that each had its terminals. A cell is the p99 of three runs, and then their longest commit gaps.

| Fault of the leader | Commit | That commit | 0.1.0 |
|---|---|---|---|
| Cut, 3 times | 2a85eb9 | 74, 75, 57; 54, 52, 58 | 231, 246, 285; 103, 102, 105 |
| Paused for 1 s, 9 times; Go client | 2a85eb9 | 63, 74, 72; 46, 56, 56 | 157, 153, 173; 158, 103, 116 |
| Power loss, 3 times | 37e238c | 240, 77, 89; 118, 39, 42 | 281, 276, 247; 89, 98, 132 |
| Loses 1% of what it sends, also to terminals | 2a85eb9 | 41, 93, 52; 15, 15, 22 | 35, 49, 737; 12, 8, 47 |
| The same | ba7eadd | 50, 42, 157; 18, 15, 20 | 46, 131, 56; 14, 21, 21 |
| Paused, two runs | d49a143 | 101, 133; 64, 58 | 198, 222; 115, 139 |
| Killed, 9 times, two runs | d49a143 | 218, 133; 57, 140 | 75, 266; 37, 69 |
| None, two runs | d49a143 | 51, 44; 15, 17 | 50, 42; 15, 13 |

Cuts, pauses and power losses cost under half of what they did. **The targets of 20 ms are missed**, and a run without faults misses that p99 here too. Packet loss shows no gain: the p99.9 of both builds is 226 or more, which is
about one retransmission timeout of a terminal's connection.

**Needless elections.** The logs of the twelve runs in the first four rows have none, and no split vote. In 18 kills of d49a143, one new leader was deposed during the reconnects.
Ten minutes of a8e3a48 without a fault had a p99 of 34, and **two elections** against a target of one. The leader had been silent for about 130 ms and about 20 ms. Followers suspected it 47 times, and briefly refused requests 20 times.
Release 0.1.0 was not run for ten minutes.

**Discarded series.** The first series of cuts and of power losses always hit the same node, which had lost its terminals before the window. The cuts gave 68 and 52 with ba7eadd, and 336, 124 and 121 with 0.1.0. One run of the new
build in each series exceeded the script's limit of 47 s and has no result. A power loss hit the final check of one; the other is unexplained.

## The same runs with d36d5d8

The commands were the same, on twelve other machines. They were chosen from 22 by the p99 and the steal time of a local run, which did not last: a client with no steal time had 9 to 13% ten minutes later.
A rehearsal with b6ffd18, while that client still had none, gave a p99 of 44 under cuts and 58 under power losses, with gaps of 38.

| Fault of the leader | p99; longest gaps | 0.1.0 | The client's steal time, %: this build; 0.1.0 |
|---|---|---|---|
| None | 1,180, 49, 45; 29, 17, 14 | 64, 52, 54; 16, 16, 14 | 8, 1, 0; 1, 1, 0 |
| Cut | 93, 67, 101; 46, 44, 130 | 338, 293, 471; 102, 103, 103 | 9, 9, 13; 11, 7, 10 |
| Power loss | 222, 208, 754; 45, 42, 65 | 395, 338, 336; 93, 142, 131 | 22, 11, 5; 16, 9, 8 |
| 1% loss | 33, 64, 61; 14, 25, 22 | 83, 70, 113; 20, 26, 21 | 1, 13, 13; 12, 13, 23 |

The nine runs with faults had one needless election, 90 ms after a cut. In the run with 1,180, the requested transfer of the leadership had not taken effect. Two followers then logged a switch to a relay about once a second, and each switch resubmits
their held requests. That may have amplified a slow leader; the servers' steal time was not recorded. The same machine led for about 9 s of the run with 754.

| Pair | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| p99: 16 million keys / a million | 87 / 75 | 64 / 52 | 41 / 49 | 46 / 121 | 95 / 48 | 59 / 73 |
| The client's steal time, % | 13 / 10 | 15 / 15 | 3 / 5 | 2 / 5 | 0 / 0 | 0 / 11 |
| Prefetch, mean | 0.36 / 0.37 | 0.38 / 0.23 | 0.34 / 0.24 | 0.54 / 0.33 | 0.50 / 0.24 | 0.73 / 0.31 |
| 0.1.0: p99 | 324 / 65 | 197 / 44 | 88 / 50 | 89 / 92 | 134 / 67 | 171 / 70 |

The first three pairs gave a ratio of 1.23. Their generator lagged by 6 to 14 at p99, so three more were run, and all six give 0.98. As with 23f3d62, noise may hide a difference. The leader's machine was 37 to 46% idle with the large state
and 46 to 50% with the small one; with 0.1.0 it was 18 to 22% and 35 to 47%.
