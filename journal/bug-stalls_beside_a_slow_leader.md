# Relays flapped beside a slow leader (still open)

Source: [90](90-large-state-and-faults-between-machines.md) and [113](113-promise-check-at-full-rate.md), which record stalls of 3 to 47 s.
The wait of a catch-up in steps of 5 s was fixed as [paused_catch_up_source_stops_writes](bug-paused_catch_up_source_stops_writes.md). The unexplained stalls between machines were not reproduced.

**Runs.** Five nodes on one busy machine, with 40 to 200 writers, a request timeout of 3 s, and a fault for 25 s.

| Fault | Result |
|---|---|
| The leader runs for 4 ms of every 64 | It was replaced. The longest gap between answers was 0.1 s |
| The leader's links carry 100 kB/s, with values of 200 bytes | 277 writes/s, and a longest gap of 0.1 s |
| The leader's links carry 20 kB/s, with values of 2 kB | No successful answer for 23 s. The commit index kept rising at the rate of the links, and followers changed relays |

The last row is fixed as [leader_with_saturated_links_is_not_replaced](bug-leader_with_saturated_links_is_not_replaced.md).

**Tried and dropped.** With all links saturated, an append that has waited for seconds carries an outdated, short timeout, and followers suspect the leader.
Letting only heartbeats shorten the timeout cut the suspicions in four runs from 40 to 6. It restored no answers, and two of those runs committed nothing for over 10 s.

**Simulator.** A reported stall at seed 784 of `TestRandomMembershipChanges` did not recur on commit d5305f6 or on five earlier commits.
On d5305f6, seeds 1 to 2,000 of that test and 1 to 3,000 of `TestRandomSchedules` passed.
