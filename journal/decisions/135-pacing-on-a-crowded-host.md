# Pacing on a crowded host

## Problem

[The fleet](134-the-fleet-on-separate-machines.md) puts 38 nodes on each 8-core machine. The model for it is every eighth cluster on five machines: 38 clusters from 100 to 7,500 tx/s, 21,000 in all, with TLS.
The median cluster's p99 was 264 ms, and 291 with release 0.1.0. One cluster beside 37 idle ones had 35.

| Per machine and second | Before | After |
|---|---|---|
| Cores in the nodes | 4.5-5.1 | 3.3-4.1 |
| Packets, in and out, on one of the machines | 52,000-57,000 | 33,000-49,000 |
| Disk flushes, on the same machine | 2,100-3,200 | 2,000-2,600 |
| Round trip of a refused TCP connection beside the load: p50 / p99, ms | 6-10 / 24-35 | 3.5 / 12-15 with no steal time |

The profile was flat: syncs 11% of the nodes' time, the runtime's monitor thread 11%, receiving 10%, HTTP 11%. The last row located the waiting. The machines' network is a software tunnel on one thread, so each
packet delays all others, and a commit crosses it six times. A real network card would cost less per packet, but the wake-ups would remain.

## Options

Each cell is the median cluster's p99 in ms, from one run of 13 s. **The hypervisor's steal time decides more than most options do.** One build gave 72 when the sampled machine lost 0.01 cores, and 228 when it lost 0.86.
Only differences of about a third are evidence.

| Settings of the unchanged build | p99 |
|---|---|
| None | 264, 218 |
| A timer slack of 1 ms | 279 |
| `--batch-interval 20ms` | 173 |
| Both | 216 |
| Both, and `SCHED_BATCH` | 125 |
| 4 ms and 40 ms | 131 |

| Prototype; each row adds to the previous one | p99 | Round trip, p50 |
|---|---|---|
| No timer after a task and fewer ledger writes; heartbeats omitted; no keep-alives; no acknowledgement of a commit notice | 248 | 6.8-11.5 |
| One batch per commit latency | 152 | 6.1-8.6 |
| One batch per two commit latencies | 137 | 4.4-6.3 |
| Commit notices only with answers, and forwards 4 ms apart | 85 | 3.3-4.0 |
| `SCHED_BATCH` and a slack of 1 ms | 92 | 4.1-7.4 |

| The product, with one change | p99 | Decision |
|---|---|---|
| Pacing alone | 123, 98, 151, 83, 104 | Kept |
| Pacing and a slack of 1 ms in light nodes | 92, 72 | Kept. It saves about a tenth of the CPU time; the gain in p99 is within the noise |
| The slack in busy nodes too; 3 ms | 82; 89 | No gain |
| At most 10 ms between batches instead of 20 | 107 | Rejected |
| One forward per interval instead of three, without the slack; six | 120; 96 | No gain |
| Sequential clients paced too, without the slack | 100 | No gain, and it would triple their latency |
| Transport acknowledgements half as often | 86 | No gain |
| `SCHED_BATCH` | 86 | No gain |
| The busy mode from a third of the usual CPU share, without the slack | 381, and 212 to 289 with five other changes | Rejected: small nodes entered it, and memory nearly tripled |
| The busy mode after 2.5 s above 0.3 cores, on two models | 165, 135, 137, 170, against 198, 228, 157, 123 | No gain |
| Without huge pages; and with two processors in the busy mode | 115; 137 and 171 | Rejected: with two, the busiest cluster fell seconds behind |

**Wrong guesses:** that keep-alives and heartbeats were most of the traffic, when removing them alone changed nothing; and that the busiest cluster suffered from staying in the light mode.
[Journal 34](34-fleet.md) had rejected batching by commit latency. There the disk was saturated at any interval that it tried, and the messages between batches stayed.

## When to pace

| Signal | Verdict |
|---|---|
| Always | It adds waiting where cores are free |
| Commit latency above its minimum | A slow disk, a jittery link or a bulk writer would pace the terminals |
| The kernel's CPU pressure | Some distributions turn it off |
| The share of the cores that other processes keep from being idle, from `/proc/uptime` | Chosen. Pacing grows from 35% to 65% |

The interval is also at most three commit latencies, so one cluster beside a batch job pays little. Five nodes at the full rate make their own host look crowded, so a cluster above about 20,000 tx/s is never paced.

## What failed

The prototype wrote the ledger's buffer every 100 ms. Simulator seed 10 then failed its comparison of the ledger directory. The product keeps the limit of 5 ms, and a paced, lightly loaded node writes at once, which saves the wake-up but not the write.
