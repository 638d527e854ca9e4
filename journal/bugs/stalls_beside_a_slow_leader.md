# Writes stall beside a slow leader

**Fixed** by the [peer session and its measured limits](../decisions/205-peer-session.md). The text below describes the build that had the bug.

Case: `stalls_beside_a_slow_leader`. A model developer wrote it for the limit of [the check for saturated links](leader_with_saturated_links_is_not_replaced.md).

**How it shows.** The leader's peer connections carried 200 kB/s each, and 100 clients wrote values of 20 kB with a timeout of 3 s. In one of three runs the leader stayed, and no write succeeded from 15 to 25 s after the links slowed down.
In the others it was replaced, for a reason that was not established. With 150 kB/s shared by the connections of each link, the leader stayed in one of seven runs.

**Probable cause.** A leader asks for an election only if its backlog drains at less than 64 KiB/s, and admission does not follow the rate of the links. No fix was attempted for links above that rate.
Nothing shows that this caused the stalls between machines.

## Earlier runs

Source: [90](../decisions/90-large-state-and-faults-between-machines.md) and [113](../decisions/113-promise-check-at-full-rate.md), which record stalls of 3 to 47 s.
The wait of a catch-up in steps of 5 s was fixed as [paused_catch_up_source_stops_writes](paused_catch_up_source_stops_writes.md). The unexplained stalls between machines were not reproduced.

**Runs.** Five nodes on one busy machine, with 40 to 200 writers, a request timeout of 3 s, and a fault for 25 s.

| Fault | Result |
|---|---|
| The leader runs for 4 ms of every 64 | It was replaced. The longest gap between answers was 0.1 s |
| The leader's links carry 100 kB/s, with values of 200 bytes | 277 writes/s, and a longest gap of 0.1 s |
| The leader's links carry 20 kB/s, with values of 2 kB | No successful answer for 23 s. The commit index kept rising at the rate of the links, and followers changed relays |

The last row is fixed as [leader_with_saturated_links_is_not_replaced](leader_with_saturated_links_is_not_replaced.md).

**Tried and dropped.** With all links saturated, an append that has waited for seconds carries an outdated, short timeout, and followers suspect the leader.
Letting only heartbeats shorten the timeout cut the suspicions in four runs from 40 to 6. It restored no answers, and two of those runs committed nothing for over 10 s.

**Simulator.** A reported stall at seed 784 of `TestRandomMembershipChanges` did not recur on commit d5305f6 or on five earlier commits.
On d5305f6, seeds 1 to 2,000 of that test and 1 to 3,000 of `TestRandomSchedules` passed.
