# The last holder of old chunks could be removed after the loss of a marker

Case: `removal_accepted_without_incomplete_marker`. Found by a model tester.

**How it showed.** Without `ledger.incomplete`, a node with a gap had no alarm, and both other nodes could be removed.

**Cause.** The leader's check reflected only that marker.

**Fix.** The node that receives a removal verifies the remaining voters' copies under [the rule for copies](rebuilds_discard_chunks_without_archive_check.md), and checks again if the members change meanwhile. Missing chunks raise an alarm.

**Test.** `tests/TestRemovalVerifiesTheRemainingCopies`. Mutation: `last-copy/remove-without-verification`. The repeated check after a concurrent change has no test.

**Cost.** A removal reads chunks on every voter, and waits 2 s for one that hangs. It is refused if that does not end within the timeout; a repetition uses the earlier reads.
