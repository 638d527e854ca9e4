# 346. The rate of the promise check, and the review's scripts for sites

## Problem

In [310](310-promise-check-across-sites.md), `faultrun` reached 26,000 of 30,000 handoffs a second on commit 0b36b2a3, and 10,500 to 16,900 on later ones, all on a busy host.

## Runs

These ran on an idle 32 vCPU machine with `-seed 13 -duration 50s`, slow links from the third fault on, and without the final checks of the history and the files. The checks of `bench` passed in each.
Old is 0b36b2a3. New is c0ba7793 in the alternating runs of the first two rows, and below them a later build with the changes of [345](345-commits-behind-a-shared-queue.md).

| Nodes | Generator | Its processors | Faults | Handoffs/s | The generator's lag, p99 in ms |
|---|---|---|---|---|---|
| Old | Old | 4 | 7 | 27,855; 29,707; 29,661 | |
| New | New | 4 | 7 | 21,247; 24,406; 27,463 | |
| Old | New | 4 | 7 | 29,688 | 8.0 |
| New | Old | 4 | 6 | 28,923 | 75 |
| Old | New | 16 | 6 | 29,740 | 1.2 |
| New | New | 16 | 6 | 29,702 | 1.0 |

No request was lost or unsent. A lower rate means that the backlog of the faults outlasted the load.

## What they show

The difference is real with the generator's default of four processors. It needs three of them without a backlog, and lags far beyond the 2 ms of a valid run. With 16 it does not lag, and both builds keep the rate. So `faultrun` now gives it 16.

**A regression of the nodes is not excluded.** The last four rows are single runs, and three of them ended before the seventh fault, a pause of the leader's site.
The first guess was commit 726e176a, which made the generator a tenth more expensive. The third row does not support that. Three alternating runs with 16 processors and `-duration 60s` would decide it.

## The review's five scripts

Each ran once on the later build, on the same machine. The first ran beside the second and third. All passed, with equal ledgers.

| Script | Result | Limit |
|---|---|---|
| `file_catch_up_does_not_converge` | All nodes ready in the last 5 s | 1 s not ready |
| `lagging_site_stops_commits` | No second without a commit; p99 wait 33 ms before the failure and 34 after | 1 s |
| `leader_stays_in_remote_site` | p99 wait 151 ms, as before the restart | 300 ms |
| `site_return_delays_commits` | p99 wait 39 ms, against 29 before the return | 200 ms |
| `link_stall_refuses_requests` | p99 wait 103 ms, and no refusal | 250 ms |

`TestSiteLiveness` passed 400 seeds.
