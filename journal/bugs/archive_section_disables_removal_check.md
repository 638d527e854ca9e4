# Adding an archive during a deferred copy ended the alarm and the removal check

Case: `archive_section_disables_removal_check`. Found by a model tester.

**How it showed.** Both holders could be removed, although the new archive was empty.

**Cause.** The node deleted `ledger.incomplete` at each start with an archive, and the leader's check rested on that marker.

**Fix.** The marker stays, and a removal verifies the remaining copies under [the rule for copies](rebuilds_discard_chunks_without_archive_check.md).

**Test.** `tests/TestNodeThatLacksOldChunksSaysSo`, `tests/TestRemovalVerifiesTheRemainingCopies`.

**Cost.** None beyond that rule's.
