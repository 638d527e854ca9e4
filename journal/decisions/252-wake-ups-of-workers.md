# 252. The wake-ups of workers

## Problem

A handoff costs about 250 µs at 30,000 a second, and 125 µs at saturation. The reactor, Go's scheduler and its monitor are 60 µs of the former. Workers exit and start again 1,500 to 2,600 times a second, and a woken client waits for about 0.1 to 0.2 ms.

## Method

That of journal 128: all nodes switched among the settings every 150 ms. There were three runs of each load on an otherwise idle 32 vCPU virtual machine, with 3.5 s per setting for a small state, and 5 s for
`--profile full-size --real-disk leader --keys 6000000 --start loaded`. The first full-size run had 7.9% of steal time and was invalid; it shows the same order. The p50 is the median of those of the intervals.

## More workers are worse

| Setting | Small: CPU, µs | p50, ms | Wake-ups per handoff | Full-size: CPU, µs | p50, ms |
|---|---|---|---|---|---|
| The product: 8 processors, 3 waiting workers | 251, 249, 245 | 3.13, 3.28, 3.05 | 0.91 | 460, 483, 476 | 6.29, 4.39, 4.84 |
| 5 waiting workers | 275, 283, 277 | 3.11, 3.27, 3.05 | 1.2 | 470, 502, 500 | 6.97, 4.70, 5.08 |
| 16 processors, 7 waiting workers | 281, 293, 280 | 3.31, 3.55, 3.22 | 1.2 | 493, 517, 511 | 7.47, 4.85, 5.52 |
| The same, and another worker per 0.2 ms of backlog | 300, 307, 291 | 3.29, 3.50, 3.19 | 1.3 | 497, 525, 521 | 8.06, 5.39, 5.90 |
| That, and turns of 0.15 ms | 301, 305, 295 | 3.29, 3.47, 3.16 | 1.3 | 496, 521, 519 | 8.44, 5.21, 5.92 |
| 16 and 7, and waits of 50 ms in place of 5 | 291, 299, 291 | 3.19, 3.44, 3.16 | 1.2 | 492, 512, 509 | 7.96, 5.02, 5.35 |
| 16 and 7, without a yield before a wait | 300, 305, 294 | 3.35, 3.56, 3.26 | 1.2 | 496, 511, 513 | 8.69, 5.00, 5.67 |
| 16 and 7, and 40 µs of polling before a wait | 300, 308, 299 | 3.18, 3.33, 3.13 | 1.1 | 492, 515, 520 | 7.33, 5.09, 5.74 |

The settings rotated in a fixed order, and a change of the processors empties the runtime's caches. That favours the first row somewhat, which seldom followed such a change. Its CPU time agrees with the separate runs of journal 250.
At saturation, 16 processors committed 129,000 to 134,000 handoffs a second, against 140,000 to 150,000.

**Wrong guess:** that the restarts of workers and the waits in the queues were worth removing. Seven waiting workers ended the restarts, and shortened the waits by only 15%. But 0.3 more wake-ups cost 30 µs,
so one costs about 100 µs, far more than its samples in the kernel show. The likely cause is that the woken thread has cold caches; the machine has no hardware counters.

In the separate runs of journal 250:

| Setting | CPU, µs | p50, ms | Verdict |
|---|---|---|---|
| The program's code in huge pages | 259, 249, 259 | 2.64, 2.38, 2.62 | No gain |
| Waits of 5 s, which seldom program a timer | 268, 249, 259 | 2.85, 2.46, 2.65 | No gain |
| One waiting worker | 236, 217, 238 | 3.94, 3.25, 3.74 | Rejected: 25 µs for 1.1 ms |

## Fewer wake-ups cost latency

Of the wake-ups, 65 to 80% came while another worker was active. A gate prevents those without a timer: some descriptors are in an inner epoll instance, whose events are masked while a worker is active, and which that worker polls after each turn.
The settings were switched independently every 70 ms, in one turn on the same machine, and the table has the difference that each made. The host was not quiet. The small state had emulated disks, 3% of steal time and 400 µs per handoff; the full-size profile had about 10%.
The noise in the small state was about 0.1 ms of p50 and 1 ms of p99.

| Setting | Small: CPU, µs | p50, ms | p99, ms | Full-size: CPU, µs | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| Clients wait for an active worker | -13 | +0.30 | +2.4 | -8 | -0.03 | +16 |
| Peers do | -7 | +0.39 | +1.6 | -3 | +0.14 | +6 |
| Peers wait for two active workers | -5 | +0.09 | -0.2 | -1 | -0.6 | -2.5 |
| Completions of reads wait | +2 | -0.14 | -0.4 | -3 | +0.09 | -9 |
| Two waiting workers | -4 | +0.06 | -1.2 | -7 | +0.3 | +5 |
| A new worker does not yield before its first wait | -1 | -0.06 | -0.2 | +2 | -0.07 | +1 |

Most of the first two rows' latency came from their combination; either alone changed little in latency or CPU time. **Wrong guess:** that 100 µs per wake-up also holds downwards, which would have saved 30 to 60 µs.

## Decision

Nothing changes: eight processors and three waiting workers are near the best point in both directions. The variant `gated-clients` keeps the gate, which deserves a run on a quiet machine.
The targets of 150 and 250 µs need fewer events, such as forwards and reads, and not another way to wait for them.
