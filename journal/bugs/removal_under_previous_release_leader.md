# A leader of release 0.1.0 accepted removals that left one copy

Case: `removal_under_previous_release_leader`. Found by a model tester.

**How it showed.** Two removals under a 0.1.0 leader, and then one lost disk, lost the first write.

**Cause.** Only the leader checked, and release 0.1.0 has no check.

**Fix.** The node that receives the request checks under [the rule for copies](rebuilds_discard_chunks_without_archive_check.md), before it forwards anything. A member of an earlier release counts only after it has sent the records.

**Failed attempts and limits.** No fix is possible if both the receiving node and the leader run 0.1.0, since no new code takes part in the decision.

**Test.** `tests/TestRemovalBesideThePreviousReleaseKeepsTheLastHolder`, `catchup/TestMemberOfAnEarlierReleaseCountsOnlyAfterItHasSentTheRecords`.

**Cost.** In a mixed cluster with a long ledger, a removal may have to wait for the upgrade.
