# 98. Nodes with a slow disk or too little CPU time

The conditions of the runs are those of [96](96-failure-detector.md), on a shared host. Times are in ms.

## A slow disk

A leader need not be in its own majority, so 50 ms syncs delay no small write. They delay its reads, and bulk writes, which wait for its apply stage. The commit is the comparison with
the majority, so no hint is needed: the leader transfers after 0.5 s in which its syncs end 20 ms after their entries have committed. Apply lag was rejected as the signal, because an overload causes that on any leader.
`leader-slow-disk` had a p99 of 18, four transfers, a median gap of 13 and no retry.

## Too little CPU time

| Signal | Verdict |
|---|---|
| Steal time, as in 0.1.0 | Deleted. It sees no quota and no neighbour in the same machine, and took 10 s |
| The kernel's run-queue and throttling counters | Not built. Each cause has its own file, on Linux only |
| Late rounds of the loop | Chosen, with the process's CPU time: an overloaded leader is late too, but uses several cores |

A starved node refuses requests, so that terminals move, but only while its leader reports a healthy majority.

**Wrong guess:** that a healthy majority rules out a busy host. At a load average of 60, calm runs at 1,000 tx/s had six elections in 50 s, all from three stalls in a row by chance. Requiring 0.5 s of health did
not prevent that. Each earlier run of stalls now raises the length that counts. Under the same load, 90 s at 1,000 and at 4,000 tx/s then had no election and no retry.

**Wrong guess:** that a starved leader can transfer its leadership. That needs several of its rounds, and once took 0.5 s. It now also sets a flag on which the followers elect at once.
Its first stall had also been remembered as a false alarm for ten minutes, so the new leader now waits 0.5 s before it judges that.

| Build | Fault | Median gap | p99 | p99.9 | Retries |
|---|---|---|---|---|---|
| Transfer only | `leader-throttle` | 72 | 311 | 502 | 5,200 |
| With the flag; send lag 6.5 | `leader-throttle` | 50 | 371 | 553 | 5,416 |
| Final rules, on a saturated host: send lag 21, p50 70 | `leader-throttle` | 177 | 1,671 | 2,023 | 15,927 |
| Three builds | `follower-throttle` | 8, 8, 7 | 42, 65, 38 | 285, 274, 143 | 3,000, 3,275, 2,678 |
| A starved follower also drops new entries | `follower-throttle` | 7 | 43 | 88 | 3,764 |

**The p99 of 20 is missed** when a node falls to 30% of one core every 3 s. Its 800 terminals each need one answer from it before they move, which is already 0.9% of the requests in 3 s, and the node
has too little CPU time to give those answers within 20. A leader also delays all requests until it has noticed. Dropping entries frees time for the refusals, but did not lower the p99, and
removes a voter from the majority, so it is only the variant `starved-drops-entries` in `experiments/`. A client that hedges does not depend on that answer.
