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

## Each further change

A second run on a quiet machine, with 100 ms slots and 4 s per setting. Each row differs from the first in one thing. Two settings with equal counts of batches and forwards differed by 14 µs
and by 0.4 ms of typical p99, so smaller differences are weak evidence. The p50 repeated within 0.01 ms.

| Setting | CPU, µs | p50, ms | Typical p99, ms | Verdict |
|---|---|---|---|---|
| No deferral; workers yield every 8 ms | 276 | 2.53 | 4.74 | Kept |
| Workers yield every 4 ms | 290 | 2.56 | 4.38 | |
| Workers never yield before a wait | 289 | 2.58 | 4.77 | |
| Time slices of 0.3 ms in place of 2.8 ms | 278 | 2.51 | 4.38 | Kept for nodes with two cores; see journal 131 |
| WAL writes with `O_DIRECT` | 270 | 2.43 | 4.25 | Rejected, below |
| A batch starts 0.2 ms after the last commit | 268 | 2.70 | 4.70 | Rejected |
| The same with 0.35 ms | 277 | 2.86 | 4.93 | Rejected |
| A follower forwards only between its acknowledgement and the commit, and new requests do not wake its loop meanwhile | 265 | 2.78 | 4.70 | Rejected |
| It forwards only at those two events, and a batch starts 0.35 ms after the commit | 241 | 3.26 | 6.01 | Rejected |

Every way to save wake-ups lies near one line: about 40 µs less per handoff for each millisecond of p50. Release 0.1.0 had 384 µs and a p50 of 2.50 ms just before this run,
so there is no latency to spend.

**The runtime's monitor.** A worker only switches coroutines and makes system calls, so it never entered Go's scheduler. The monitor took its processor every 10 ms and
then polled every 20 µs, for 18 µs per handoff in a profile on a shared host. With a yield the monitor left the profile. Each yield wakes another thread, though, so at 4 ms
the yields cost about what they saved. The yield also keeps a thread waiting for Go's timers, which were up to 28 ms late without one.

**Direct WAL writes** shorten a sync from 0.52 to 0.47 ms. But a restarted node then reads its WAL from the disk. With `--fault leader-kill` on a shared host, alternating,
the p99 was 26.6 and 27.4 ms against 20.1 and 21.6 ms, and the median restart took 956 and 808 ms against 876 and 752 ms. It stays the variant `direct-wal`.

**Wake-ups outside the reactor's mutex** and a short spin before parking landed together with the removal of the deferral, and were not timed alone. An execution trace of the
production profile had shown 5,000 parks a second on that mutex. The same holds for moving the loop's alarm when it would be early.

On this machine's ext4, which has no journal, `fdatasync` also writes the inode whose modification time changed. That third write took 4 of the 16 µs of syncs per handoff.
No portable call avoids it.

## Why 150 µs is missed

µs per handoff in a profile on a shared host, which is about a tenth slower than the quiet machine. Forwards were held in this run, and workers yielded every 4 ms.

| Part | µs | Of which in the kernel |
|---|---|---|
| Client HTTP, TLS, JSON and the service | 75 | 23 |
| Peer streams | 44 | 25 |
| The reactor | 38 | 27 |
| The loops | 29 | 1 |
| WAL | 27 | 22 |
| Apply | 24 | 0 |
| Go's scheduler | 15 | 12 |
| Flush | 15 | |
| Prefetch | 13 | |
| Other | 20 | |
| Total | 300 | Over 110 |

No Go function but `memmove` and SHA-256 has over 3 µs of its own. The same work costs 115 to 137 µs at saturation, where caches are warm and no thread sleeps, and 209 µs on nodes that are pinned to two cores.
By the line above, 150 µs would need about 3 ms more of p50; that is an extrapolation. A parallel apply would save no CPU time, and no write's answer waits for the apply.
