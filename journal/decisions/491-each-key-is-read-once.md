# 491. An entry node abandons a lookup only if the leader reads faster

## Problem

An overloaded run made 2.09 device reads per handoff, against 1.09 on the full-size profile ([365](365-figures-of-release-0.3.0.md#ten-minutes-on-the-shared-disk)). A model reviewer guessed that abandoned lookups were repeated by the leader.

**That guess is wrong for those figures.** The same journal shows that the calm runs of that profile also looked up 2.09 blocks per handoff, of which the page cache served about half. A handoff reads its container and the event that it deletes.
The overloaded run lost its page cache, and had no room in that count for repeats.

**The repeats exist nevertheless.** The timeout of [190](190-lookups-on-the-entry-node.md#a-slow-disk) was two round trips of all requests, and a request with findings does not wait for the leader's disk.
While all disks were slow, the entry node therefore cycled: it skipped, the round trip grew, a probe passed, the round trip fell, and every read in flight was abandoned.

## Options

| Option | Verdict |
|---|---|
| Never abandon a read | Rejected. One slow disk would delay a fifth of the terminals until [490](490-a-slow-node-by-its-result.md) has moved them |
| The leader reports its lookup time | Not built. It needs a new field, and would not work under a leader of 0.3.0 |
| Keep the highest recent round trip, with a decay | Not built. After one stall of the leader, a node with a slow disk would wait for it for seconds |
| **Also wait for two round trips of the requests without findings, up to 500 ms** | Chosen. For every 16 requests that needed this longer timeout, one skips its reads and measures the leader, so the sample costs no read |

## Measurements

`TestEachKeyIsReadOnceWhileAllDisksAreSlow` connects the real preparer and forwarder to two disks of equal latency, at 4,000 requests a second and a commit latency of 2 ms.

| Read latency, ms | Reads per request, before / after | Share on the leader, %, before / after | Mean wait, ms, before / after |
|---|---|---|---|
| 1 | 1.00 / 1.00 | 0 / 0 | 3.4 / 3.4 |
| 4 | 1.09 / 1.00 | 15 / 2 | 6.6 / 6.4 |
| 10 | 1.24 / 1.00 | 49 / 5 | 14.1 / 12.3 |
| 40 | 1.40 / 1.00 | 66 / 6 | 52.6 / 42.1 |

With only the entry node's disk at 40 ms, both builds wait 3.1 ms.

Three real nodes, whose table reads `strace` delayed by 20 ms, took 3,500 overwrites through the followers. The builds alternated on a machine that other jobs kept busy.

| Build | `ledgerkv_store_seeks_total` per write | Of those on the leader |
|---|---|---|
| Before | 1.14, 1.09, 1.12 | 0.23, 0.20, 0.37 |
| After | 1.05, 1.03, 1.04 | 0.27, 0.07, 0.08 |

The gain on the full-size profile was not measured alone.

## Cost

While its own reads are late, an entry node sends the leader up to 6% of them. After a stall of the leader, its next requests may wait for a slow disk of its own for up to 500 ms instead of 100, until the samples have fallen or a second has passed.
