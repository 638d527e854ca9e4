# 365. The figures of release 0.3.0

Commit 3389148f is release 0.3.0's measured commit. Its benchmark drove that build and release 0.2.0 (61fc3961) alternately, on an idle 32 vCPU AMD EPYC virtual machine whose memory was touched first.
The commands are in [performance.md](../../docs/performance.md). Each cell lists its runs in order, and an **invalid run is in brackets**. Times are in ms, and CPU times in µs per handoff. Every run passed its checks.

## Full size

Each build had one invalid run, so a fourth pair ran on a second such machine, as did everything from "The first working version" on.

| Measure | 0.2.0 | 0.3.0 |
|---|---|---|
| Steal time, % | 0.5, 0.1, [12.0], 3.3 | 1.0, [6.8], 0.4, 1.5 |
| p99 of the generator's lag | 1.35, 1.31, [2.88], 1.71 | 1.37, [2.56], 1.11, 1.23 |
| p50 | 6.40, 5.47, [108.5], 7.58 | 4.86, [8.19], 5.28, 5.28 |
| p99 | 23.68, 22.14, [1,303], 30.85 | 16.64, [26.75], 16.77, 17.02 |
| p99.9 | 37.4, 37.4, [1,851], 50.9 | 29.1, [46.1], 41.2, 29.4 |
| p99 of the worst 10 s | 26.9, 28.5, [1,581], 36.6 | 21.2, [28.0], 26.0, 21.5 |
| Longest commit gap | 11.4, 11.4, [26.2], 16.9 | 15.5, [17.4], 11.0, 16.5 |
| CPU of all nodes | 530, 535, [498], 518 | 494, [470], 523, 498 |
| CPU of the leader | 225, 221, [208], 215 | 121, [109], 133, 122 |
| Bytes written | 2,662; 2,764; [2,627]; 2,639 | 2,468; [2,432]; 2,643; 2,413 |
| Reads/s on the busiest disk | 42,688; 42,931; [41,483]; 41,664 | 8,068; [7,575]; 8,693; 8,062 |
| Peak resident memory, MiB | 1,552; 1,594; [1,645]; 1,676 | 1,720; [1,715]; 1,732; 1,720 |

The p99 of 0.3.0 is 29% below that of 0.2.0, whose worst valid run also had the most steal time. The ranges of the p99.9 and of the total CPU time overlap.
Commit acb78229 had 13.8 against 19.8 in [235](235-three-pairs-beside-release-0.2.0.md). Both builds are about a fifth slower here, so the machine is the probable cause, but acb78229 did not run in this series.

## A small state

All runs were valid. The steal time was at most 0.5%, except 1.4% in the third calm run of 0.2.0 and 0.9% in the second `follower-cut` of 0.3.0.

| Run | Measure | 0.2.0 | 0.3.0 |
|---|---|---|---|
| Calm | p50 | 2.56, 2.50, 3.01 | 2.45, 2.85, 2.54 |
| | p99 | 5.12, 5.41, 7.20 | 4.83, 6.40, 5.57 |
| | p99.9 | 12.0, 9.0, 10.6 | 9.7, 12.8, 9.0 |
| | CPU | 271, 264, 284 | 254, 274, 262 |
| `leader-kill` | p99 | 7.87, 8.45, 7.46 | 6.85, 6.85, 6.72 |
| | Median commit gap | 6.5, 7.0, 6.9 | 5.6, 6.5, 6.9 |
| `leader-cut` | p99 | 16.38, 27.26, 15.87 | 15.10, 20.09, 18.05 |
| | Median commit gap | 18.0, 27.4, 22.2 | 19.4, 24.0, 17.6 |
| `follower-cut` | p99 | 12.48, 10.43, 11.39 | 10.18, 18.82, 10.75 |
| | Median commit gap | 3.7, 4.3, 4.5 | 5.4, 3.4, 5.5 |
| Saturation | Handoffs/s | 159,940; 159,876; 162,624 | 156,997; 159,239; 163,704 |
| | Longest commit gap | 19.3, 26.7, 28.2 | 6.9, 16.0, 20.9 |
| | CPU | 120, 116, 114 | 120, 117, 113 |

Tuned etcd ran with the same flags directly before each saturation run of 0.3.0. It committed 17,921, 19,583 and 18,745 handoffs a second, at 892, 752 and 867 µs, with 121,000 to 242,000 retries per run. The ratio of the medians is 8.5.

## The first working version

Commit be49e71 has no TLS, and the present benchmark cannot decode its ledger, so each build used its own generator, without TLS. The steal time was at most 0.5%.

| Run | Measure | be49e71 | 0.3.0 |
|---|---|---|---|
| Calm | p50 | 4.42, 3.92, 3.92 | 2.75, 2.35, 2.43 |
| | p99 | 14.34, 12.16, 11.90 | 6.08, 4.96, 5.15 |
| | CPU | 416, 389, 396 | 262, 241, 247 |
| `leader-kill` | p99 | 48.9, 50.2, 54.0 | 7.52, 6.30, 6.33 |
| | Median commit gap | 52.0, 48.7, 60.4 | 5.0, 6.4, 7.3 |

## Leader kills at full size

Only 0.3.0 ran. The first run was invalid, so the others used a smaller state and a shorter time. Both invalid runs had a lagging generator. Three valid runs were not reached.

| Flags added to `--fault leader-kill` | Steal time, % | Generator's lag | p50 / p99 / p99.9 | Kills | Commit gap: median / longest | Reads/s on the busiest disk |
|---|---|---|---|---|---|---|
| None | 5.2 | 4.01 | [11.5 / 85.0 / 194] | 8 | [12.7 / 36.4] | [10,918] |
| `--keys 6000000 --start loaded --duration 15s` | 0.5 | 1.48 | 6.05 / 52.7 / 144 | 5 | 11.2 / 27.0 | 13,350 |
| The same | 0.6 | 1.64 | 5.98 / 61.2 / 279 | 5 | 11.0 / 36.9 | 13,422 |
| The same | 9.1 | 3.97 | [12.2 / 80.4 / 191] | 4 | [29.2 / 35.2] | [13,854] |

## Across sites

A pair is the p99 for the terminals in the leader's site, and for all. The figures of the outage cover its first 10 s, so they do not show the target's minute.

| Run | Measure | 0.2.0 | 0.3.0 |
|---|---|---|---|
| Calm | Steal time, % | 0.1, 0.1, 0.0 | 0.1, 3.2, 0.1 |
| | Requests | 20.2 / 46.3, 20.2 / 46.6, 20.2 / 51.5 | 17.0 / 17.8, 18.9 / 20.0, 17.3 / 17.9 |
| | Waits | 34.8 / 110, 34.6 / 111, 34.3 / 132 | 28.8 / 29.6, 30.1 / 31.2, 28.5 / 29.2 |
| | CPU | 205, 195, 169 | 260, 269, 250 |
| Loss of site a | Handoffs/s | [15,900; 5,935; 9,080] | 29,610; 29,720; 29,677 |
| | Longest commit gap | [5,172; 6,035; 4,733] | 72, 80, 94 |
| | Elections | [2, 1, 1] | 1, 1, 2 |
| | Requests | [5,243 / 5,276; 7,143 / 7,143; 5,145 / 5,341] | 33.8 / 52.0, 39.7 / 52.2, 81.9 / 87.0 |
| | Waits | [8,127 / 8,323; 10,158 / 10,158; 8,978 / 9,437] | 606 / 639, 76.8 / 643, 660 / 639 |

The outage runs of 0.2.0 are invalid because requests were never sent and the proxies lagged by about 3. The waits of 0.3.0 match two attempt timeouts of 300 at the lost site's terminals.
The cause of its second election was not examined. Across sites, 0.3.0 uses a third more CPU time than 0.2.0.

## The hold rule

All six runs of 0.3.0 were valid. No lookup read the device, with or without the rule.

| Measure | Without | With `--hold-rule` |
|---|---|---|
| Steal time, % | 3.1, 0.1, 0.1 | 0.1, 0.3, 0.2 |
| CPU of all nodes | 391, 373, 374 | 373, 374, 373 |
| p50 | 3.31, 2.85, 2.88 | 3.12, 3.17, 3.18 |
| p99 | 12.61, 7.71, 10.24 | 9.09, 13.95, 8.96 |
| Longest commit gap | 37.8, 11.2, 40.0 | 40.9, 46.0, 37.5 |

## Ten minutes on the shared disk

One run of 0.3.0 had `--profile production --keys 8000000 --duration 600s --settle-timeout 60s`. That is half of the default keys, chosen for lack of time. **The cluster was overloaded from the first 10 s on.**

| Measure | Result |
|---|---|
| Handoffs/s | 21,803 of 30,000; 4.56 million were never sent, and 553 had an unknown outcome |
| p50 / p99 | [73 s / 175 s] |
| Longest commit gap, and elections | 136, and none |
| Reads/s on the disk | 50,867 |
| Lookups that read the device, per handoff | 2.09, against 1.09 on the full-size profile |
| CPU of all nodes, and bytes written | 679, and 2,148 |
| Steal time, % | 3.6 |

It passed its checks. It is invalid because of the unsent requests, a generator's lag of 5.8, a scan of 18,174 keys a second, and 1.06% of one node's cache samples above the limit.

One short pair followed on a third machine, with `--keys 8000000 --duration 20s --settle-timeout 45s --drain-timeout 3s`. Both builds sustained the rate.

| Build | Steal time, % | p50 / p99 / p99.9 | Lookups that read the device, per handoff | Reads/s on the disk |
|---|---|---|---|---|
| 0.2.0, invalid since it had not settled | 1.5 | [9.09 / 48.1 / 158] | [1.03] | [35,409] |
| 0.3.0 | 0.1 | 5.92 / 16.9 / 30.9 | 0.96 | 33,740 |

Both looked up 2.09 blocks per handoff, so the 2.09 device reads of the long run suggest that its page cache served almost no lookup. **The cause of the overload was not determined.**
Release 0.2.0 did not run for ten minutes, so a regression in long runs is not excluded. With 16 million keys, an earlier commit sustained the rate for that time ([234](234-figures-of-release-0.2.0.md#the-production-profile)).

## Not measured

Pauses, cuts and a rebuild at full size; the other faults and the heavy neighbours with a small state; and across sites a whole minute of an outage, a site's return, stalls, 40 ms round trips and the return of the leadership.
