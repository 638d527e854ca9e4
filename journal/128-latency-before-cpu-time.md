# 128. Latency before CPU time

## Problem

The reactor and the batching of journal 110 cut the CPU time of a handoff from 375 to 235 µs, but raised the p50 and p99 from 2.4 and 5.3 ms to 3.1 and 6.5 ms.

## Method

Separate runs differ by more than most changes gain. An instrumented build therefore switched among up to ten settings every 300 ms, in a random order, on all
nodes at once, and the generator attributed waits and CPU time to each. The load is `ledgerkv bench --local --rate 30000 --tls --keys 100000`.
"Typical p99" is the median of the p99s of 100 ms intervals. Each setting had about 3.6 s.

## Deferred client sockets were the regression

On a quiet 32 vCPU machine. The rows of release 0.1.0 are separate runs with the same generator.

| Setting | CPU, µs | p50, ms | Typical p99, ms | Batches/s | Forwards/s |
|---|---|---|---|---|---|
| Release 0.1.0 | 392, 377 | 2.72, 2.64 | 5.50, 4.61 | | |
| Before: client sockets are polled at a wake-up, 0.6 ms apart at least | 242 | 3.33 | 5.73 | 931 | 9,781 |
| Workers yield every 4 ms, as in all later rows | 234 | 3.29 | 5.82 | 957 | 9,787 |
| The loop takes the requests of one poll together | 239 | 3.41 | 6.24 | 931 | 7,970 |
| The same, and a batch starts 0.35 ms after the last commit | 207 | 3.49 | 6.05 | 712 | 7,262 |
| Polls 0.4 to 0.6 ms apart, with a timer | 248 | 3.17 | 5.57 | 944 | 10,494 |
| Polls 0.3 to 0.45 ms apart, and a batch every 0.5 ms | 289 | 2.90 | 5.18 | 1,681 | 12,102 |
| One poll at the start of each sync | 219 | 3.46 | 6.17 | 986 | 6,973 |
| One poll at the end of each sync, and 0.35 ms after the commit for the batch | 198 | 4.09 | 7.13 | 706 | 4,557 |
| No deferral | 265 | 2.54 | 4.67 | 1,001 | 19,768 |

**Wrong guess:** that a poll can be timed so that its requests just make the next batch. Six requests and their forward take about 0.6 ms to become ready on the
leader, and two of four followers finish their sync after the commit. No setting with a deferral reached the p50 of release 0.1.0.

The deferral and its second epoll instance are gone. The variant `deferred-clients` keeps the form with a timer.
