# Before finalizing, the removal of a stopped learner discarded a chunk's last copy

Case: `learner_removal_before_finalizing_discards_last_copy`. A model tester found it on release 0.3.0.

**How it showed.** A chunk was damaged in the archive and on its only voter. A learner had copied it and stopped, and its removal succeeded.

**Cause.** A learner without a declaration counted as empty, although nobody declares before cluster version 3.

**Fix.** Below that version, a silent learner may hold the whole ledger, as a voter may. Removals, replacements and rebuilds all take its range from `getFirstPossibleVersion`.

**Test.** The case, `TestUndeclaredLearnerMayHoldEveryChunkBeforeClusterVersion3` and its mutation.

**Cost and limits.** Until the upgrade is finalized, cancelling an addition reads the ledger unless `--disk-lost` is given. A node of 0.2.0 that receives the request checks nothing, which new code cannot change.
