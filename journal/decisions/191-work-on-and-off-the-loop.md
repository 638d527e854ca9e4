# What the leader does on its loop

## Problem

After [190](190-lookups-on-the-entry-node.md), the leader still took about 113 µs per handoff with every lookup cached, and [142](142-the-disk-as-one-queue.md) suspected documents of 1 MiB of delaying over 1% of the commits.

A profile of the leader at 15,000 handoffs a second, on a busy machine, gave 86 µs per handoff: 18 for the loop, 18 for the peer streams, 14 for its own clients, 6 for the prefetch, 5 for the apply, and 3 each for the flush and the watchers.
Most of the first two is paid per message, and a forwarded message held 1.6 requests.

## Where a document delays commits

Medians of 45 documents beside 3,000 handoffs a second, from temporary timers in the sequencer, on a busy machine:

| Step, ms | Files in memory | Five nodes on one disk |
|---|---|---|
| Building the batch on the loop, mostly SHA-256 | 1.2 | 1.5 |
| Proposing it | 0.24 | 0.30 |
| From then to its commit | 2.2 | 5.6 |
| The same for a small batch | 0.17 | 0.73 |

Every later commit waits behind that entry, so a document stalls the log for 3.5 to 7 ms. Two a second affect 0.7 to 1.4% of the requests.

## Changes

| Change | Its own effect |
|---|---|
| The hash of a value of 64 KiB or more is computed on a stage while its batch replicates, and the apply of a large entry leaves its thread's other tasks to another | Building took 0.4 to 0.6 ms instead of 1.5 to 2.1 in three alternating rounds. No gain in the p99 is visible below |
| A small job whose findings are valid and whose clients are in memory is prepared on the loop, up to 32 requests per round | The leader takes 10 µs less, and the mean prefetch 0.05 ms instead of 0.17 |
| A new leader knows the version of the last system write, and reads principals together with the other keys | Not timed. Before, each request that had waited for the election could cause one blocking read, on one of five coroutines |

`ledgerkv bench --local --profile production --cache-fraction 0 --keys 200000 --start loaded --warmup 2s --duration 10s`, six alternating rounds on an idle 32-core machine. All 24 runs were valid. The cells are the median and the range.

| Build | Leader, µs | All nodes, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| Before | 113 (107-122) | 422 (415-432) | 3.3 (3.1-3.6) | 8.8 (7.5-26.5) |
| With the first change | 114 (109-119) | 417 (406-425) | 3.1 (3.0-3.3) | 8.2 (7.5-13.7) |
| With the first two | 104 (103-108) | 403 (395-424) | 3.0 (2.9-3.2) | 7.2 (6.8-15.2) |
| The same without documents | 104 (100-108) | 402 (388-410) | 3.1 (2.9-3.4) | 8.9 (6.4-10.9) |

**Wrong guess:** that documents decide the p99. Without them, the best run is 0.4 ms better and the median is worse, so other causes vary more than that.

## Not built

- **Fewer forwarded messages.** A minimum of 0.5 ms between them would save an estimated 6 µs on the leader, and add 0.25 ms to every request. The p99 is the goal, so messages still grow only with the backlog.
- **Sending a document ahead of its entry.** The leader would pass the value to the followers' memory in paced pieces, and the append would name it by its hash. That needs no second durability protocol, and removes the 2 ms of transfer, but not the WAL write.
- **Splitting a document over several entries** removes both, but the pieces must then survive flush points, catch-ups and `recover`. The table above does not justify either yet.
