# Release 0.2.0 on the full-size profile

Every run is listed. Each is a single run on a 32 vCPU AMD EPYC virtual machine that ran nothing else, and passed every check of answers and files. Times are in ms, and CPU times in µs per handoff.
[177](177-a-generator-that-keeps-up.md) has five more runs of the production profile.

## 16 million keys at 30,000 handoffs a second

The first run lasted 30 s and preceded the last changes of [176](176-a-disk-per-node.md) and [177](177-a-generator-that-keeps-up.md). The others lasted 60 s with commit 2d368141 as the benchmark, while the machine's host was oversubscribed.
**All six are invalid as timings.** The counts per handoff agree between them, except where retries add work.

| Profile; real disk; fault | Server | Steal time | Lag p99 | Committed/s | p50 / p99 / p99.9 | Worst 10 s | Longest gap | CPU: all / leader | Bytes written | Busiest disk, reads/s | Resident, MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Full size; leader | 0.2.0 | 1.6% | 2.04 | 29,703 | 7.1 / 27.8 / 63.5 | 35.6 | 17 | 503 / 213 | 2,765 | 43,092 | 1,520 |
| Full size; leader | 0.2.0 | 21% | 4.08 | 11,190 | 29,491 / 43,516 / 45,613 | 45,351 | 455 | 905 / 276 | 3,032 | 16,400 | 1,661 |
| Full size; leader | 2d368141 | 12% | 2.06 | 20,010 | 14,418 / 22,282 / 24,248 | 23,855 | 230 | 653 / 232 | 2,732 | 28,589 | 1,681 |
| Full size; leader; 14 kills | 0.2.0 | 8.7% | 4.03 | 21,424 | 5,997 / 26,739 / 29,622 | 29,098 | 869 | 616 / 196 | 2,627 | 32,897 | 1,634 |
| Full size; shared | 0.2.0 | 8.2% | 3.79 | 21,548 | 16,712 / 22,938 / 24,773 | 23,724 | 362 | 630 / 220 | 2,633 | 35,120 | 1,782 |
| Production; shared | 0.2.0 | 5.9% | 2.30 | 31,418 | 5,177 / 12,845 / 14,025 | 13,763 | 221 | 470 / 174 | 2,384 | 34,322 | 1,601 |

In the four overloaded full-size runs, requests were never sent and the scan fell behind, and each had 141,000 to 209,000 retries. The last run began with a backlog, which it reduced.
At full size the leader hit 31 to 33% and read the device 1.4 times per handoff; with a third cached, it hit 54% and read 0.94 times. Indexes and filters took 5.8 to 7.5 bytes per key.

Steal time also widens the emulation's error, since an emulated request wakes more threads. With 12%, the real disk's reads had a p50 / p99 of 0.27 / 10, and the emulated ones 0.6 / 21.

## On a busy development machine

Seven runs with 2 to 4 million keys at 8,000 to 24,000 handoffs a second only tested the modes, beside other work that kept the load average between 20 and 100. They covered leader kills, cuts and pauses, a wiped follower,
XFS and a follower on the real disk. All passed their checks. Three were valid, and the others lagged. The wiped follower was not current within its 20 s.
