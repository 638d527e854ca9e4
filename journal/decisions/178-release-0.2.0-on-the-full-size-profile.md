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

## 8 million keys

These runs of release 0.2.0 used a quieter host and `--keys 8000000 --duration 30s --settle-timeout 70s --drain-timeout 3s`. The generator's lag was within its limit in all of them.

| Profile; real disk; fault | Offered | Verdict | Steal time | Lag p99 | p50 / p99 / p99.9 | Worst 10 s | Longest gap | CPU: all / leader | Bytes written | Busiest disk, reads/s | Resident, MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Full size; leader | 30,000 | Not settled | 1.6% | 1.32 | 6.6 / 23.0 / 48.1 | 27.3 | 15 | 507 / 209 | 2,693 | 47,098 | 1,598 |
| Full size; leader | 20,000 | Not settled | 0.5% | 0.72 | 3.9 / 9.7 / 17.0 | 11.5 | 12 | 695 / 261 | 2,838 | 28,609 | 1,380 |
| Full size; leader; 10 kills | 20,000 | The scan read 22,500 keys/s | 2.1% | 1.97 | 8.8 / 137 / 261 | 165 | 80 | 666 / 244 | 3,003 | 31,215 | 1,326 |
| Full size; shared | 20,000 | Valid | 0.1% | 0.59 | 4.2 / 11.0 / 17.0 | 12.4 | 10 | 636 / 258 | 3,067 | 34,433 | 1,440 |
| Production; shared | 30,000 | Valid | 2.2% | 0.95 | 7.4 / 272 / 500 | 385 | 26 | 506 / 201 | 2,541 | 33,512 | 1,600 |

The timeout of 70 s was my mistake, made to save time: the default is three minutes, and other runs took up to 66 s to settle. No run with a disk per node is therefore valid, and the highest valid rate of that mode is unknown.
The scan has one page in flight, so each kill delays it. Whether the node or that single reader is the limit was not examined.

| Offered | Real disk: read; sync, p50 / p99 | Median emulated disk | Emulator's CPU |
|---|---|---|---|
| 30,000 | 0.19 / 1.66; 0.64 / 3.38 | 0.36 / 2.7; 1.36 / 6.1 | 83 |
| 20,000 | 0.15 / 0.88; 0.49 / 1.74 | 0.27 / 1.6; 0.92 / 3.7 | 130 |
| 20,000, with kills | 0.19 / 1.99; 0.57 / 3.42 | 0.45 / 3.4; 1.58 / 7.0 | 129 |

**Wrong guess:** that the flushes and the new memory caused the emulation's error. Without them, an emulated disk still takes about twice as long as the real one, and the emulator still uses 2.5 cores.
The overhead that is subtracted is measured on an idle machine, and is probably larger when the cores are busy. The next things to try are to measure it continuously on the archive's disk, and to give the kernel's loop threads and the servers cores of their own.

## Not run

A follower on the real disk, pauses, cuts and a rebuild have no timing. Neither have ten minutes, or the shared disk at full size and 30,000 a second on a quiet host. The report does not show steal time, which decided these results more than any option did.

## On a busy development machine

Seven runs with 2 to 4 million keys at 8,000 to 24,000 handoffs a second only tested the modes, beside other work that kept the load average between 20 and 100. They covered leader kills, cuts and pauses, a wiped follower,
XFS and a follower on the real disk. All passed their checks. Three were valid, and the others lagged. The wiped follower was not current within its 20 s.
