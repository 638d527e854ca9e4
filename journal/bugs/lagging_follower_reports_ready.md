# A follower behind a slow link reports ready while all its default reads time out

Case: `lagging_follower_reports_ready`. A model tester found it on release 0.3.0. Release 0.2.0 fails too.

**How it showed.** The leader's link to one follower carried 60% of the log's rate. The follower was 12 to 14 s behind and every default read got 504, but 85% or more of its `/readyz` answers were 200, in four of four runs.
A load balancer therefore kept sending it reads, against promise OPS-6.

**Cause.** The follower took the leader's applied index from every message. An append that has waited in a queue, or at a relay, carries an index as old as itself, and replaced that of the last heartbeat.
The follower then found itself current, and cleared its deadline. The hold on the peers' logs uses the same count.

**Fix.** It keeps the maximum within a term. A new term starts afresh, since a forced rejoin can shorten the log. The replicated index is still taken from each message: it may rightly fall, and an outdated one is lower, which only keeps more of the log.

**Test.** `TestDelayedAppendDoesNotHideTheLagOfAFollower`. In the case, all of 118 samples are now 503.

**Cost.** None.

**Wrong guess:** that the comparison of write latencies ([490](../decisions/490-a-slow-node-by-its-result.md)) would cover this. The node has no writers, and its writes would be fast, because a reply does not wait for the log.
