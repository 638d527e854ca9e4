# The load generator

Timings are from one 32-vCPU virtual machine that other work shared, so they are rough.

## Problem

A run counts only if every answer is right, and the generator shares the cores with five servers. It must
check about nine million transactions a minute without storing them, and must not add to a 2 ms median.

## Checking without storing

A value is a function of the seed, the key and its writer (terminal, request number), and carries that writer
in masked form. A handoff then takes 32 bytes of history and a read 32 bytes, in pointer-free slices that one
terminal owns. Building a handoff and its JSON takes 553 ns and no allocation (`BenchmarkBuildHandoff`).

The store returns versions, so no search for a linearization is needed. Terminals check real-time order
against one shared highest version. After the run, the committed writes sorted by version are the model; every
condition, refusal and read, and the final scan, is compared with it. One checker serves all workloads. The
ledger check derives each record's writes again. A mock store with 17 defects shows that the checks can fail.

Limits: the refusal of a condition on absence is always accepted, because absence can recur; the history
grows with the run, also with `--event-keys`.

## Pacing

Each terminal has its own Poisson schedule and Go timer. A shared queue was rejected without measuring: it
would give the arrivals of a stalled terminal to idle ones and hide the stall.

An idle Go process sleeps in `epoll_wait`, whose timeout is in milliseconds. A periodic timerfd in the same
epoll set ends that sleep. `BenchmarkTimerLag`, 4,000 goroutines, no network, 2 s per row (three times without timerfd):

| timerfd period | 1,000/s: p50, p99 lag (ms) | cores | 30,000/s: p50, p99 lag (ms) | cores |
|---|---|---|---|---|
| none | 0.54-0.58, 1.2-1.3 | 0.12-0.14 | 0.24-0.31, 1.2-2.1 | 0.40-0.51 |
| 400 µs | 0.20, 0.88 | 0.47 | 0.10, 1.5 | 0.71 |
| **200 µs** | 0.11, 0.50 | 0.63 | 0.11, 2.2 | 0.86 |
| 100 µs | 0.08, 0.29 | 0.83 | 0.06, 0.89 | 1.21 |

200 µs removes most of the median lag for about 0.4 cores. The p99 at 30,000/s is noise from the shared
machine. A closed loop does not use the timerfd. In a real run at 30,000 tx/s the reported lag was p50
0.09 ms and p99 1.55 ms.

The generator used 131 µs of CPU per transaction in that run, and 54 to 66 µs while the host was saturated.
The difference is probably scheduler wake-ups; it has not been profiled. Limiting it to 8 or 4 threads gave
66 and 58 µs against 63 with 32, on a host too busy (load average 18 to 50) for a conclusion.

## Wrong guesses

- **Disk bytes from `/proc/PID/io`.** It reported 45,728 bytes per transaction, or 1,360 MB/s, while the device
  wrote 312 MB/s. The likely cause is that each small write is charged a whole page cache folio. The figure
  now comes from the device's counter, so it includes other processes' writes.
- **A fault's gap is any gap that overlaps its interval.** Median and worst came out equal. A gap starts at the
  last commit, just before its fault, so it also counted for the previous fault. Now its end decides.
- **Aborting a net/http handler drops its connection.** The server first drains the request body, which stalled
  the mock's streams. The mock now closes the socket itself.
