# The removal of a learner discards the last copy of a chunk

Case: `learner_removal_discards_last_copy`. It was known as a limit of [the check of a removal](replacement_discards_last_copy_of_isolated_member.md), and a model developer reproduced it.

**How it shows.** The archived copy of a chunk was damaged, and only one voter retained it. A learner copied it and stopped before its promotion, and the voter's file was then damaged too.
`member remove` of the learner succeeded, and no member returned the first write. The same removal is refused once the node is a voter. The file stays on the removed node until its data is deleted, as the command advises.

**Cause.** Only the removal of a voter verifies the other copies.

**Failed attempt.** `checkRemoval` was applied to learners too. The case passed, but the removal of a learner that had never started was then refused, in a cluster with a damaged archived chunk that one voter retained.
Without the change that removal took 0.09 s. The check treats an unreachable node as a holder of every chunk, so with an intact archive it would read all pruned chunks. Cancelling a mistyped addition must need neither that nor `--disk-lost`, so the change was not kept.

**What a fix needs.** The members store nothing that distinguishes a learner that never started from one that copied chunks and stopped. A fix needs a durable record of what a learner has copied.
Even with it, only a read of the other copies shows that a learner's file is not the last intact one, so the removal of such a learner would take as long as a voter's. A check of running learners alone was not tried; it would not cover the case.

**How it ended.** From cluster version 3 on, a learner [declares its range](../decisions/171-held-versions.md) before it copies, and every removal checks that range. The case passes.
`TestRemovalOfAStoppedLearnerKeepsItsLastCopy` and `TestLearnerThatNeverStartedIsRemovedWithoutTheArchive` check both sides.
