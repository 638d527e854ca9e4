# A process crash during a promotion left a running majority without a leader

Case: `crash_during_promotion_stops_majority`. Found by a model tester on release 0.3.0.

**Class:** cluster stall

**Observed:** Two of three standby nodes are promoted, and one is killed before it writes its `trust.json`. After its restart it waited for the third node. The old cluster answered 421, and `rejoin --cluster-dir` failed for lack of `trust.json`.

**Cause:** Nothing told a restart from a reboot, so a process that found the decision on its disk assumed a reboot. The command wrote the directory's `trust.json` only after a node served.

**Fix:** The sync marker survives the restart, and decides ([decision 415](../decisions/415-the-sync-marker-of-a-standby-node.md)). The command writes `trust.json` together with the decision.

**Test:** `standby/TestOnlyAnUnclaimedMarkerSparesThePromotedNodeItsRejoin`.

**Cost and limits:** None.
