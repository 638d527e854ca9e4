# The removal of a learner discards the last copy of a chunk (open)

Case: `learner_removal_discards_last_copy`. It was known as a limit of [the check of a removal](bug-replacement_discards_last_copy_of_isolated_member.md), and a model developer reproduced it.

**How it shows.** The archived copy of a chunk was damaged, and only one voter retained it. A learner copied it and stopped before its promotion, and the voter's file was then damaged too.
`member remove` of the learner succeeded, and no member returned the first write. The same removal is refused once the node is a voter. The file stays on the removed node until its data is deleted, as the command advises.

**Cause.** Only the removal of a voter verifies the other copies.

**Fix.** None was attempted, because the case was written just before the release.
