# A node that started during an outage never rebalanced

Case: `connections_kept_after_restart_during_outage`. Found by a model tester.

**How it showed.** All 20 connections that it had accepted during the outage stayed open.

**Cause.** An outage counted only for a member that the process had seen connected.

**Fix.** A member that polls have found unconnected for a second is in an outage too.

**Test.** `httpapi/TestRebalancerCountsAnOutageThatPrecedesItsFirstPoll`.

**Cost.** After a staggered start of a cluster, the earliest connections are closed once.
