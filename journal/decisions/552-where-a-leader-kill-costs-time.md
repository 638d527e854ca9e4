# 552. Where a leader kill costs time

## Problem

With a leader kill every 3 s, the full-size profile has a p99 above 50 ms, and the target is 20. [331](331-leader-faults-at-full-size.md) left the variant `yield-after-election` untimed.

## Runs

`bench --local --profile full-size --real-disk leader --keys 6000000 --start loaded --fault leader-kill --warmup 6s --duration 15s`, on an idle 32 vCPU virtual machine, in this order. A temporary build logged each slow or dialing request. Times are in ms.

| Build | Steal time | p50 / p99 | Median gap | Requests over 20 ms in flight, for each kill | Validity |
|---|---|---|---|---|---|
| Product | 0.3% | 5.9 / 52 | 10 | 828, 2,393, 2,382, 4,214, 6,797 | Valid |
| Yielding | 0.2% | 5.2 / 31 | 10 | 253, 934, 2,249, 3,629, 2,107 | Valid |
| Product | 0.2% | 5.8 / 44 | 9 | 1,419, 2,686, 2,570, 4,358, 6,280 | The scan read 42,667 keys a second |
| Yielding | 0.5% | 6.0 / 50 | 13 | 266, 1,724, 3,915, 4,124, 7,177 | Valid |
| Product | 2.3% | 7.8 / 79 | 13 | 2,236, 8,346, 6,392, 9,178, 9,230 | The generator lagged |

The yielding runs lie on both sides of the better product run, so the variant stays in experiments/. The target allows 900 slow requests per kill.

The first run, as means per kill:

| Time since the kill | Over 20 ms | Of those, with a dial | Dials, and their median | Busy cores: generator, machine |
|---|---|---|---|---|
| Up to 40 ms | 517 | 291 | 344, 8 to 13 | 7 to 9, 26 to 27 |
| 40 to 100 | 885 | 264 | 307, 20 | 10, 27 |
| 100 to 200 | 1,122 | 211 | 328, 8 | 8, 25 |
| 200 to 1,000 | 360 | 53 | 772, 2 | 6, 22 to 23 |
| 1,000 to 2,500, while the node restarts | 279 | 2 | 96, 2 | 5, 22 to 23 |
| 2,500 to 3,000, while its terminals return | 155 | 1 | 198, 2 | 5, 24 |

## What stands in the way

- **Three quarters of the slow requests start within 200 ms of the kill, and 70% of those need no dial.** The election takes 10 ms of that. The machine already uses 22 of its 32 processors, and a dial that takes 2 ms at other times takes 8 to 20.
  The handshakes are 4 to 5 more cores in the generator alone. A small state has the same handshakes with far more idle cores, and a p99 of 8.
- The terminals that must dial in those 200 ms are 1% of all requests by themselves, so fewer concurrent handshakes would only move the wait to them.
- The restarted node takes 1.3 to 1.7 s to be current, after 1 s of absence, so most of its terminals return after the next kill. They are about a sixth of the dials of the first 200 ms, by calculation.
  Pausing their return during another failover is the next thing to try. It was not built, because it could not have been timed.
- Later kills cost several times as much as the first. The cause was not found. From the second on, the node that restarted last has few terminals, and the first tier is growing.
- A scan that moves needs the retained state of [122](122-scans-that-change-their-node.md), which a node keeps only with free space of three times its store. The emulated disks lack that, so the scan can make a long run invalid.

The target remains missed. It needs less CPU time per handoff, or a generator on other machines. The handshake was not changed ([87](87-reconnect-storms.md)).
