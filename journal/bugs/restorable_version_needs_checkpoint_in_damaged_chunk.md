# Under a conflict alarm, `restorable_version` covered transactions without a usable checkpoint

A model developer reproduced this lead, in a unit test only.

**Cause.** The field was cut to the version before the damaged chunk. The checkpoint that signs that version is in that chunk or after it.

**Fix.** Only a checkpoint whose record precedes the damaged chunk counts.

**Test.** `archive/TestCoveredVersionNeedsACheckpointBeforeAConflict`, and the mutation `archive-gap/damaged-checkpoint-is-restorable`.

**Cost.** The node drops the checkpoints before the newest archived one, so the field is usually 0 under such an alarm. The error of `restore` names the exact version.
