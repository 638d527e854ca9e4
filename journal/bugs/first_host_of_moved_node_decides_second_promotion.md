# A node that returned to its former host let a second promotion start

Case: `first_host_of_moved_node_decides_second_promotion`. Found by a model tester who tested the fixes of decisions 415 and 420. Release 0.3.0 fails it too.

**Class:** loss

**Observed:** A node moves, is promoted with one other, and both fail. It starts on its first host with the old directory, and the command runs in an earlier copy of the standby's directory. A second history served under the same ledger ID.

**Cause:** The node reported that it had never been a member, for an unclaimed marker of any age.

**Fix:** It reports that only if its running process has seen the cluster serve, or has been prepared ([decision 449](../decisions/449-a-standby-node-that-moves.md)).

**Test:** `standby/TestPromotionSparesANodeItsRejoinOnOneHostAtMost`, and the mutation `promotion/restarted-node-excludes-a-membership`.

**Cost and limits:** With the cluster lost and one of three nodes down, a restart of another now requires `--confirm-never-served`, as a reboot did.
