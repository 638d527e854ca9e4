# 365. The figures of release 0.3.0

Commit 3389148f is release 0.3.0's measured commit. Its benchmark drove that build and release 0.2.0 (61fc3961) alternately, on an idle 32 vCPU AMD EPYC virtual machine whose memory was touched first.
The commands are in [performance.md](../../docs/performance.md). Each cell lists its runs in order, and an **invalid run is in brackets**. Times are in ms, and CPU times in µs per handoff. Every run passed its checks.

## Full size

| Measure | 0.2.0 | 0.3.0 |
|---|---|---|
| Steal time, % | 0.5, 0.1, [12.0] | 1.0, [6.8], 0.4 |
| p99 of the generator's lag | 1.35, 1.31, [2.88] | 1.37, [2.56], 1.11 |
| p50 | 6.40, 5.47, [108.5] | 4.86, [8.19], 5.28 |
| p99 | 23.68, 22.14, [1,303] | 16.64, [26.75], 16.77 |
| p99.9 | 37.4, 37.4, [1,851] | 29.1, [46.1], 41.2 |
| p99 of the worst 10 s | 26.9, 28.5, [1,581] | 21.2, [28.0], 26.0 |
| Longest commit gap | 11.4, 11.4, [26.2] | 15.5, [17.4], 11.0 |
| CPU of all nodes | 530, 535, [498] | 494, [470], 523 |
| CPU of the leader | 225, 221, [208] | 121, [109], 133 |
| Bytes written | 2,662; 2,764; [2,627] | 2,468; [2,432]; 2,643 |
| Reads/s on the busiest disk | 42,688; 42,931; [41,483] | 8,068; [7,575]; 8,693 |
| Peak resident memory, MiB | 1,552; 1,594; [1,645] | 1,720; [1,715]; 1,732 |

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
