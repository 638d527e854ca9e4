# A rebuilt node took a running holder of the last copy for lost

Case: `rebuild_ignores_cut_off_holder`. A model tester found it.

**How it showed.** Only nodes 1 and 3 retained a chunk whose archived copy was damaged. Node 1 was wiped while it had no link to node 3, and was ready after 30 s. After the wipe of node 3, the first write got 503 on every node.

**Cause.** Each decision had its own evidence that a holder was gone: 30 s of failed surveys for a rebuilt node, the same with an exception for a replacement, and 30 s without a consensus message for [the leader](leader_removes_replaced_node_during_copy.md). A running node can cause each.

**Fix.** `catchup.SilenceTracker.IsLost` decides for all three. While a node copies old chunks or a replacement is incomplete, it probes every member once per second. A probe asks the connected members, which pass it on to the others.
A member is lost after 30 s in which a majority of the voters answered each probe, and none reported a connection. A connected member that has not answered a survey for 30 s is assumed to have every chunk, so that an intact archive ends the wait.

**Tests.** `catchup/TestSilentMemberIsAPossibleHolderUntilItIsLost`, `catchup/TestMemberIsLostOnlyAfterContinuousUnreachableProbes` and `node/TestProbeFindsAnyPathToAMember`. `tests/TestReplacementOfADeadNodeEndsItsCopy` shows that a dead node is still given up. Mutations: `last-copy/lose-a-*`.

**Cost and limits.** Beside a connected member that does not answer, a rebuilt node or a replacement reads the whole archive. If that is damaged or has an accepted loss, it waits until the member answers or stops.
A member that is stopped, or cut off from all others, for 30 s still counts as lost. So does one whose only connections are to members of an earlier release, which report none. A lost member's chunks [need other copies too](replacement_discards_last_copy_of_isolated_member.md).

A replaced node that restarts repeatedly is neither lost nor, for long, an assumed holder, so it delays its replacement. A model tester measured this with an intact archive, and saw no loss:

| The replaced node | Duration of the replacement | Build 2b46e64a, before the fix |
|---|---|---|
| Is cut off from its replacement, and does not restart | About 40 s | |
| Is cut off from its replacement, and runs for 1.5 s of each 11.5 s | About 40 s, 85 s, and over 120 s (abandoned) | About 30 s |
| Gets `EIO` from its WAL, and restarts after 1 or 2 s | 32, 32, 43 and 53 s; once 2 s, when it ran for longer | 26 s |

Stop such a node, so that it counts as lost after 30 s.
