# 240. What the slowest commits wait for

## Problem

The full-size profile had a p50 of 5.2 ms and a p99 of 16.4, against a target of 5 ([233](233-the-full-size-profile-after-the-redesign.md)). Its stages are counted per message or batch, and explained neither the median nor the tail.

## Method

A temporary build wrote timestamps of the generator and of all nodes into one shared file, and a script joined them by version and log index into a time line for each request.
It also recorded collections, flushes and long runs of the reactor's tasks. The runs used a 32 vCPU AMD EPYC virtual machine that ran nothing else, but **its host was often oversubscribed**.
Each run therefore has the time for which its processors waited for the host, over the whole command. Full-size runs had 6 million keys and at most 20 s to settle, so the benchmark marked them invalid. Small runs are `--profile production --cache-fraction 0 --keys 200000`.

## The time line

Means in ms at commit 508bc410, from one run each.

| Segment | Full size, a disk per node | Small, a disk per node | Small, one disk |
|---|---|---|---|
| Scheduled until sent | 0.33 | 0.20 | 0.15 |
| Until the entry node wakes the connection's task | 0.16 | 0.13 | 0.10 |
| Until the request is on the loop | 0.33 | 0.22 | 0.17 |
| Lookup | 0.68 | 0.12 | 0.09 |
| Until the leader's loop has it | 0.52 | 0.34 | 0.26 |
| Prefetch | 0.46 | 0.18 | 0.12 |
| Waiting for a batch | 0.65 | 0.53 | 0.46 |
| Evaluation | 0.44 | 0.31 | 0.23 |
| Until the third node starts its sync | 0.41 | 0.34 | 0.23 |
| That sync | 0.76 | 0.60 | 0.55 |
| Until the commit | 0.44 | 0.28 | 0.19 |
| Until the entry node has the answer | 0.32 | 0.23 | 0.18 |
| Until the connection's task runs | 0.35 | 0.24 | 0.17 |
| Until the generator has the answer | 0.38 | 0.31 | 0.24 |
| p50 / p99 | 5.8 / 15.4 | 3.7 / 10.7 | 3.0 / 7.4 |
| Wait for the host, s | 13 | 8 | 1 |

## Findings

- **No segment decides.** The disk is a quarter of a request at most. All segments grow together with the load of the machine, including the generator's. At full size the nodes take 15 of the 32 processors, the generator 5 and the emulator 3.
  In later runs with 60 to 180 s of waiting for the host, the nodes' threads spent 22 to 85% as long in the kernel's run queues as on a processor.
- **A terminal's own queue doubles a slow answer.** It has one request at a time and 7.5 arrivals a second, so at a mean wait of 4 ms, 3% of the arrivals find it busy.
  The time until the request is sent, which includes that wait, was the largest segment for 35 to 47% of the slow requests that met no collection and no document. By this calculation, a p99 of 5 ms needs a mean near 2.5 ms even without any stall.
- **Collections** of the leader overlap 0.8 to 1.6% of the requests, about double their median, and were 14 to 37% of the slowest 1% in five of the seven runs with a median below 8 ms. In the other two, longer stalls hid them. Those of the entry node overlap another 0.4 to 1.3%.
  The leader allocates over 7 KB per handoff at half the rate, of which the log entry and the forwarded message are 1.4 KB. Assists on the reactor's workers did a quarter of the marking in one profile.
- **Documents** stall the log for about 6 ms: 0.8 to build the entry, 2 to send it and 2.5 to sync it, or 5.5 to sync it on a busy shared disk. They overlap 2 to 5% of the requests, and 15 to 31% of the slowest 1%.
- **Without both, the p99 is only a tenth to a fifth lower:** 14.0 instead of 15.4 at full size, and 9.2 instead of 10.7 in a small state.
- In one full-size run, with a `GOMAXPROCS` of 16, 98% of the slowest 1% overlapped a flush, against 70% of all requests. Lookups and applies then held a worker for up to 38 ms.

**Wrong guesses:** that pacing on a crowded host was active, which it never is at this rate; and that the nodes lacked processors. With `GOMAXPROCS` of 12 or 16 they were slower.

## Corrections of the measurement

These change what the benchmark reports, and are no gain of the product.

| Change | Effect |
|---|---|
| Without a journal, ext4 turns a synced overwrite into two writes, and the emulator gave each the latency of a whole sync. They now share it | At full size, an emulated sync's p50 and p99 were 1.6 and 2.3 times the real disk's before, and 1.7 and 1.7 after, with more waiting for the host. In a small state they are now 1.3 and 1.6 times. The rest is probably the emulation's own wake-ups |
| The generator mapped its heap and then forced a collection, after which the runtime returned those pages | Faults of huge pages had been 8% of its CPU time. Not measured again |
| The generator's terminals as tasks of the reactor | **Reverted.** On a busy host it saved 1 to 14% of the generator's CPU time in three pairs, but lagged more in each, and had a higher p99 under leader kills in four of four pairs |

The first full-size run on a new virtual machine had a p99 of 391 ms, probably because the host supplies each page at its first use. Later machines touched 60 GB first.

## Other profiles

These are single runs of temporary builds near commit 726e176a, all with some waiting for the host. The two invalid ones had the generator that was later reverted.

| Run | Result | Target |
|---|---|---|
| `--profile production --keys 4000000` on one disk, 15 s; invalid | p50 5.7, p99 17.4, p99.9 27 | p99 15 |
| Small, a disk per node, `--fault leader-kill`, two runs with 3% and 6% of steal time | p99 24 and 36; median gap 10 | p99 20 |
| Full size, `--fault leader-kill`; invalid | p99 627, with 5,267 retries for four kills | p99 20 |
| `--tls --rate 0`, 2% of steal time | 123,600 a second; longest gap 118, whose cause is unknown | 25 |

Pauses and cuts were not run. A plain terminal of a paused node waits for its timeout of 300 ms, so only the hedging clients can meet that target.
