# 512. Appends behind a shared queue

## Problem

`shared_link_queue_interrupts_commits` still failed now and then after [345](345-commits-behind-a-shared-queue.md), for an unknown reason. A scratch copy recorded each connection's bytes, and a scratch build each append and response.

| What the traces showed | Change |
|---|---|
| One link had 60 to 110 kB in flight, and the link that the commit needed 8 KiB. The first sent bursts, so it never had two saturated samples | A: two round trips that show a long queue reset the rate, and limit the link to it for 10 s |
| Followers rejected runs of appends without any lost connection. They had dropped one in which the leader asked for an election | B: a follower defers those appends, and steps them before the next one of that term |
| A rate of 109 kB/s on a link of 40, presumably from one acknowledgement of all that had waited behind a lost segment | C: while the minimum round trip may be a queue, a sample at most doubles the rate |

For B, stepping the append at once was the other option. It ends the follower's campaign and makes the other candidates' logs stale, which would slow every replacement of a cut-off leader. It was not run.

## Runs

The host had a load average of 60 to 180. The limit is 15 s.

| Build | Runs | Gaps of 11 s or more | Longest, s |
|---|---|---|---|
| Before, with traces | 28 | 6 | 16.8 |
| A, with traces | 34 | 4 | 13.8 |
| A and B, with traces | 24 | 0, and no rejection | 10.5 |
| All, in the unchanged case | 100 | 4 | 13 |

These counts do not show the gain of C, and hardly that of A. Each change has a deterministic test.

## What remains

The median gap is 5 s. In the longest traced runs, 200 to 300 kB were in the kernel before any node could know of the slowdown, and TCP shared the link unevenly among them. The last four long runs have no trace.

## Wrong guesses

That control messages filled the link, since its packets averaged 170 bytes in one gap. And that A was the whole cause.
