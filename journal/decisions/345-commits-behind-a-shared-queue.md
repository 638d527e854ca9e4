# 345. Commits behind a shared queue

## Problem

`shared_link_queue_interrupts_commits` failed in about one run of four. A scratch copy of the case recorded the packets of each connection, and each node's link estimates once a second.
In failing runs the link was full, but the leader had only 3 kB/s to each follower, and needed 130 kB for its next commit. The followers' forwarded writes, which all expired, had the other 25 kB/s.

## Causes and changes

| | What the traces showed | Change |
|---|---|---|
| A | After 5 to 10 s, a node took the queue of 1 to 3 s for its minimum round trip. With a rate from before the slowdown, that gave a window of 250 kB or no budget at all, while a node that kept the true minimum stayed at 8 KiB | At a minimum of 500 ms or more, the window restarts from 8 KiB, and the budget is always finite |
| B | The link's budget opens whenever the link delivers, although the leader proposes nothing. Followers then sent their 66 kB again after each timeout and change of the route | Once replies are overdue on a slow link, only replies release further writes, apart from one probe per timeout |
| C | The leader stepped down within 2 s, and the next term repeated entries that had nearly arrived. By reading, there were two ways: a candidate was judged once, before the queue had grown, and Raft's count of heartbeats could end before the detector's timeout | The candidate's present delay decides, and the count pauses while the majority is silent |
| D | An election that failed at a round trip of 4 s set a timeout of 12 to 24 s. The queue drained within 1 s, and the link stayed idle for 10 s | The commit latency and the running timeout fall with the round trip |

## Runs

All ran 8 to 32 at a time, on 32 cores with a load average of 80 to 300. The limit is 15 s.

| Build | Failures | Longest gap, s |
|---|---|---|
| Before | 8 of 20 | 33 |
| A | 2 of 24 | 27 |
| A first version of B, which ended at any reply and whenever the delay fell | 1 of 8 | 28 |
| A and that version | 3 of 24 | 28 |
| A, B, C, and the timeout of D without its commit latency | 0 of 104 | 14 |
| All, with the traces | 0 of 24 | 12 |
| All, in the unchanged case | 1 of 72 | 17 |

C and D were not run by themselves. Each has a deterministic test that fails without it.

## What remains

The case stays on the open list. Its median gap is 5 s, but the tail reaches the limit.
In the two traced runs of 12 s, the gap was the transfer of what the kernel had accepted before the slowdown: 300 kB take 8 s. TCP's recovery from the losses adds to that, and the handshakes that test stalled streams take up to a sixth of the link meanwhile.
Only smaller entries would shorten it. A limit of the batch to 10 ms of the measured rate was not built, because a new leader has no rate yet, and would clear the backlog of an election in batches of eight handoffs.

## Wrong guesses

- That A was the whole cause. Its first eight runs passed.
- That the backoff could end when the delay falls. The delay falls because of the backoff.
- That the campaign timeout followed only the round trip. A leader reports that round trip as its commit latency, which the followers kept. The unit test showed it, after 104 passing runs.
