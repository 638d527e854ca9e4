# restore could not detect a location that had reverted

Case: `restore_takes_no_kept_checkpoint`. Found by a model tester.

**How it showed.** A location that had reverted to its first backup restored the older value with exit status 0.

**Cause.** Nothing outside the location said how far it had reached.

**Fix.** `restore` and `recover` take `--checkpoint`. The source must reach it, one sequence of records must have both its root and the restored one, and the source must have its membership changes.

**Test.** `backup/TestSourceMustContainTheKeptCheckpoint`, and the mutation `restore-source/kept-checkpoint-ignored`. No test has former voters sign a source.

**Cost.** The records between the checkpoint and the restored version are read once more, and must be in the source.
