# 488. Where the time goes after the headroom work

**The full-size profile is now valid over ten minutes. Its waits and its CPU time have not measurably changed, and their targets are missed.** Times are in ms, as p50 / p99. [481](481-where-the-time-goes-before-the-headroom-work.md) has the table from before.

## Ten minutes

This is one run of commit d8397452 with the command of 481, on an otherwise idle 32 vCPU machine with 1.1% of steal time. It is valid, and passed every check.

| Measure | Result |
|---|---|
| Wait | **4.2 / 12.5**; p99.9 28.8; worst 10 s 28.7; by minute from 4.0 / 11.3 to 4.7 / 14.4 |
| Limit, from probes beside the load, counted as in [320](320-where-the-time-goes.md) | **1.3 / 3.5**: echo 0.23 / 1.7, read 0.24 / 1.7, sync 0.59 / 2.6 |
| Wait over the limit | 3.1 / 3.5 times |
| Before a request is sent; in flight | 0.07 / 3.6; 4.0 / 11.4 |
| · Lookup on the entry node | 0.48 / 2.7 |
| · Until it is forwarded | 0.05 / 0.7 |
| · Round trip to the leader | 2.6 / 9.1 |
| · · Prefetch; waiting for a batch; evaluation | 0.07 / 1.9; 0.62 / 2.0; 0.25 / 1.3 |
| · · Replication; one WAL sync | 0.96 / 4.0; 0.47 / 2.8 |
| A sync of the real disk; of an emulated one | 0.44 / 1.6; 0.60 / 2.9 |
| The host's processor time, % | Nodes computing 32, their network 5 and disk 5; generator and emulator 20; scheduling and kernel threads 7; waiting for the disk 5; steal 1; idle 25 |
| Cores that a node uses: leader; archiving follower; others | 3.5; 3.0; 2.5 to 2.7 |
| Cores' worth of a node's threads in the run queue | 1.4 to 1.5 |
| A plain follower's CPU time, % | Client port 19, lookups 18, peers 11, apply 9, compaction 8, loop 5, flush 5, archive and scrub 4 to 7, WAL 3, other 18 |
| Mean of the slowest 1%: before it is sent + in flight | 3.7 + 15.0 |
| Share of the slowest 1% in the worst tenth of the intervals | 57% |
| The median interval of 100 ms | 4.1 / 10.1 |

The last requests were slow in flight. [541](541-the-tail-of-the-commit-path.md) found that two thirds of them overlap a slow replication, a fifth a collection, and a tenth a document.

## Three pairs of five minutes

Release 0.3.0 alternated with commit 88cac1b8 on another idle machine, both under the newer generator, with `--duration 300s`. All six passed their checks.

| Build | Steal, % | p50 / p99 / p99.9 | Worst 10 s | CPU, µs | Bytes read | Scan's page, p99 | Validity |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 6.1 | 7.8 / 109 / 272 | 322 | 496 | 3,889 | 1,008 | At least four nodes' caches exceeded the limit, and the scan was slow |
| New | 0.1 | 4.5 / 13.4 / 34.6 | 26.5 | 495 | 3,544 | 69 | Valid |
| 0.3.0 | 0.2 | 4.4 / 12.1 / 30.1 | 24.1 | 485 | 3,673 | 90 | One node's caches |
| New | 0.0 | 4.1 / 10.9 / 25.3 | 18.3 | 488 | 3,538 | 65 | Valid |
| 0.3.0 | 0.0 | 4.2 / 11.7 / 27.9 | 24.2 | 492 | 3,793 | 1,004 | Two nodes' caches |
| New | 0.2 | 4.1 / 11.5 / 27.5 | 20.7 | 483 | 3,477 | 58 | Valid |

The first run's waits are those of its steal time, and are no evidence of a gain. What differs beyond the ranges is the validity ([550](550-why-the-ten-minute-run-was-invalid.md)), the scan's pages, and 7% fewer bytes read ([530](530-every-byte-of-a-handoff.md)).
The pairs measure all changes together. Each change's own figures, in its entry, come from shorter runs, mostly on a busy machine.
An independent run of 0.3.0 on a faster host had 2.5 / 7.1. No host of this series was that fast, with either build.

## The other profiles

Release 0.3.0 alternated with commit d8397452 on a third idle machine. A cell has the runs in order, with the steal time where it exceeded 1%. [performance.md](../../docs/performance.md) has the commands.

| Measure | Release 0.3.0 | New |
|---|---|---|
| Small state: p99 | 6.7, 5.9, 5.1 | 5.5, 5.4, 5.3 |
| Its CPU time, µs | 291, 263, 262 | 268, 263, 257 |
| Saturation, thousand a second | 140 (1.6%), 153, 112 (18%) | 159, 113 (19%), 155 |
| **A follower stopped for half of the time:** p99 of the median interval after 10 s | 53.8, 53.2, 54.3 | **5.0, 4.7, 5.1** |
| **The leader stopped for half of the time** | 24.7, 21.8, 20.0 | **9.9, 10.8, 10.3** |
| The calm p99 of those runs | 4.3 to 5.0 | 4.4 to 5.0 |
| Leader kills at full size, invalid: p99 | 160 (1.8%) | 197 (6.5%) |
| One disk for 180 s, invalid: handoffs a second; longest gap | 25,316 (2.8%); 75 | 23,840 (1.5%); **1,741** |
| Its bytes read and written per handoff | 19,474; 12,303 | 18,159; 10,967 |
| Rule and retention for 60 s, valid: p50 / p99 / p99.9; CPU | Not run | 3.4 / 9.2 / 71; 425 |

The stalling node is the one large gain, and it is that of [490](490-a-slow-node-by-its-result.md) and [493](493-only-a-local-delay-is-evidence.md). The leader's case just misses twice the calm p99.
On one disk the new build was the worse one. A single overloaded pair cannot show whether that is a regression, and its gap of 1.7 s was not examined.
With retention the state stayed at 7.8 million keys, under a cache limit for 12 million, so the ratio to the plain p99 is not established.

## What stands in the way

| Target | Result | Obstacle, and its measurement |
|---|---|---|
| p99 of 5, p99.9 of 12, worst 10 s of 10 | 12.5, 28.8, 28.7 | The median is already 4.2, and the median interval has a p99 of 10.1, so removing bursts is not enough. A request passes about 14 segments ([240](240-what-the-slowest-commits-wait-for.md)), and a node's threads spend half as long in the run queue as on a processor. An emulated sync has 1.8 times the real disk's p99, and every commit needs two |
| Twice the limit | 3.5 times | The same. The limit counts no batch, no evaluation and no third round trip, which take about 1.4 at the median |
| 300 µs of CPU time | 480 | The profile is flat: system calls are 27%, SHA-256 is 9.5%, and no saving above 1% was found on the commit path (541) |
| One disk with a p99 of 30 | Overloaded | Five nodes read 20 KB and write 13 KB per handoff there. That is within about a tenth of what the formats and the checks need (530) |
| Leader kills with a p99 of 20 | Missed | Three quarters of the slow requests start within 200 ms of a kill, while handshakes fill the shared host ([552](552-where-a-leader-kill-costs-time.md)) |
| 60,000 a second, and a rebuild in 20 minutes, on 8 cores | 46,000; not reached | The leader's and the hashing voters' processors ([570](570-rebuild-and-highest-rate-at-full-size.md)) |
| A site's return after three minutes | Not measured; one minute meets the guide | The host lacks the space for that run. After an outage of 60 s at the full rate on 150 Mbit/s, d8397452 was current in 143 s and release 0.3.0 in 144, in one valid run each, against the guide's 150. So a calm host does not show the slow return, which needed a stalling relay ([510](510-judging-a-route.md)) |

## Wrong guesses

- Of the five changes that the review ranked, none could move this profile. It has no slow node, no rebuild, no link of 2 ms, and a store whose scrub was already cheap. They concern faults and the real size.
- I expected the archive's reads to be mostly redundant. Each pass turned out to be a check of another copy.
- Dividing the work among eight engineers on one host left none of them an idle machine. Counts could be measured there, and waits could not.
