# The removal of a dead voter and two copies waited for each other

Case: `disk_lost_removal_refused_while_two_voters_copy`. A model tester found it in a review of the fix for [the replacement of an isolated member](replacement_discards_last_copy_of_isolated_member.md).

**How it showed.** Two of six voters were dead, two were copying old chunks, and the archive lacked a pruned chunk. `member remove --disk-lost` got `change_refused` for both dead voters, and the copies never ended. Nothing was lost.

**Cause.** The leader refused a removal if the voters that are down or copying would be a majority. Since that fix, a copy waits for a lost member's removal unless the archive supplies every pruned chunk.

**Fix.** The leader skips that count for an operator's removal of a voter that is down, if a node of its own build received the request. That node has verified the copies, or has the operator's `--disk-lost`.
The removal still needs a majority of the remaining voters. The count still applies to a running voter, to the end of a replacement, and to a request through an earlier release, which verifies no copies.

**Tests.** `TestDownVoterIsRemovedWhileOtherVotersCopyOldChunks`, `TestOnlyThisBuildVerifiesTheRemovalOfADownMember`, and the mutation `last-copy/removal-waits-for-copying-voters`.

**Cost.** Such a removal waits 500 ms for the voter's answer. No format or message has changed.
