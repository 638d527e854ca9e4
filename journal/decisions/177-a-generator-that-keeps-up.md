# A generator that keeps up

## Problem

Nearly every published run of the production profile was invalid, because the p99 of the generator's send lag was 3.6 to 8 ms, and the limit is 2.

## Profile

The CPU profile is flat. Of the generator's samples, the terminals take 51%, of which the sockets and TLS are more than half. The scheduler takes 17%, the watchers 15% and the scan 5%. So cheaper requests would not have helped. Two pauses caused the lag:

1. **Collections.** The generator allocates about 120 MB/s at 20,000 handoffs a second. Every 5 to 8 s, marking took 40 to 50 ms, and most of its work fell on the terminals as assists. That is nearly 1% of the time.
2. **Nobody polled.** Timers were kept precise by a timerfd in the runtime's epoll set. When `epoll_wait` readies a single goroutine, the polling thread runs it and wakes no other thread.
   If that goroutine decodes a scan page, no timer fires and no response is read for up to 10 ms, unless another thread happens to be awake. I inferred this from the runtime's design and from the lag's p99.9, and the fix confirmed it.

## Options

These are single runs of release 0.2.0 on an otherwise idle 32 vCPU machine, with `--keys 5000000 --start loaded --warmup 8s --duration 25s`. All of them have the new cache limiter and the timerfd. Times are in ms.

| Generator | Steal time | Lag: p99 / p99.9 | Its CPU per handoff, µs | The nodes' p99 |
|---|---|---|---|---|
| As before | 1.7% | 1.64 / 12.2 | 182 | 2,572; invalid, since the scan fell behind |
| A higher priority | 3.1% | 1.90 / 11.1 | 177 | 272 |
| 6 GB of mapped heap for garbage | 0.3% | 1.23 / 2.8 | 161 | 77 |
| Both | 1.0% | 1.25 / 3.3 | 160 | 594 |
| The heap, and seven cores of its own | 0.1% | 2.93 / 6.2; invalid | 129 | 270 |

The nodes' waits in these runs follow the compaction after the load, and say nothing about the generator.

The second cause was measured on a busy machine, at 8,000 handoffs a second on a small state, in two alternating pairs:

| Timer | Lag: p99 / p99.9 | CPU per handoff, µs |
|---|---|---|
| A timerfd in the epoll set | 0.47 / 2.38, and 1.60 / 7.74 | 182, 176 |
| A goroutine that sleeps in the kernel for 200 µs and then yields, which wakes another thread | 0.30 / 0.38, and 0.29 / 0.53 | 180, 177 |

## Decision

The generator has the mapped heap and the yielding goroutine. The latter serves every open-loop run of `bench`.

**Wrong guess:** that the generator needed cores of its own. Seven were too few for its bursts, and they take cores from the nodes.
The higher priority gained nothing measurable on an idle machine. It stays because the emulated disks and their probes share the cores with the nodes, but that gain was not measured alone.

The production profile now also sends what the shipped clients send: a session with a dated label, which the ledger shows as 46 bytes, or the dated ID of 28 bytes of release 0.2.0. The earlier IDs had 13 bytes, so the bytes per handoff are higher than before.
The other workloads keep their chosen IDs.
