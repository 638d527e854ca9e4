# Before finalizing, the removal of a stopped learner discards a chunk's last copy (open)

Case: `learner_removal_before_finalizing_discards_last_copy`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** loss

**Trigger:** several faults. In a cluster that is upgraded from 0.2.0 and not finalized, a chunk is damaged in the archive and on its only voter. A learner has copied it and stopped. Then `member remove` of the learner.

**Promise:** MEMBER-3 (docs/operations/membership.md: "Every removal, a learner's too, is refused"). docs/reference/guarantees.md states the limit.

**Observed:** the removal exits 0 and advises deleting the learner's data. No member returns the first write (3 of 3 runs). The control, which finalizes first, passes.

**Cause:** internal/replication/membership/held_versions.go:53 takes a learner without a declaration to hold nothing, and no member declares before cluster version 3.

**Elsewhere:** by the code, the replacement of a learner.

**Fix hint:** below version 3, take a stopped learner to hold every chunk unless `--disk-lost` is given.
