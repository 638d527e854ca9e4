# 513. Probing the direct route

## Problem

Behind fair queueing, a slow link to a relay and a slow link to its whole site look alike: data waits, and the round trips of both nodes are short. [510](510-judging-a-route.md) kept the relay in both.

## Options

| Option | Why not, or why |
|---|---|
| Fail the relay at every lasting queue | On a shared link that limits the commits, the second copies would lower their rate again and again. Not built |
| Probe the direct route while the relay falls behind the commits on a saturated link, once in 30 s | No commit waits for that site, and the result shows whose bottleneck it is. Chosen |

## Steps

The counts are passes of `slow_link_to_relay_leaves_its_site_behind`, on a host with a load average of about 140.

| Build | Passes | What the traces of the failures showed |
|---|---|---|
| Before | 1 of 4 | |
| A probe after three periods of 1 s with a deficit | 6 of 8 | A brief failure of the route reset the count |
| Four periods of 500 ms, counted on the relay | 2 of 6 | Batches vary, so short periods broke the count. A pause of the fast node gave the role back to the slow one |
| One period of 1.5 s, and no follower waits for a narrower link | 4 of 6 | The backoff ended before the probe had passed the seconds of log in the relay's queue |
| The probe continues while it is ahead and unsaturated | 8 of 8 | |

## On a shared link

A scratch copy of the case gave both nodes one link with two thirds of the log's rate. The table has the versions that the slower node gained in 20 s, as a share of the leader's. Only the first two rows ran side by side.

| Build | Share |
|---|---|
| Before | 78 to 82%, in 3 runs |
| With probes | 39 to 45%, in 3 runs |
| With probes, in 19 further runs | 40 to 88%, and below 60% in 4 |
| With probes and trimmed appends | 70 to 88%, in 8 runs without any rejection |

After a probe, the old orders in the relay's queue still delivered entries, and the follower committed them. A repeated append that started below that commit index was then ignored by Raft as a whole, and all later ones were rejected, each after seconds in the queue.
A follower now trims the committed entries from such an append. The leader cannot do that, since the append is already in the queue when it learns of them. The logs that result are the same, so no cluster version is involved.
