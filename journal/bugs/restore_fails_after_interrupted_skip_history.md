# restore reported damage after an interrupted run without history

Case: `restore_fails_after_interrupted_skip_history`. Found by a model tester.

**How it showed.** `restore` exited 1 at the gap before the interrupted run's chunks.

**Cause.** Those chunks were stored before the description of the snapshot that they need.

**Fix.** The description is stored first, so the signed chunks are restorable at once. Until a checkpoint covers that snapshot, `restore` keeps the completed backup with a warning.

**Test.** `tests/TestEveryStepOfABackupWithoutHistoryLeavesTheEarlierOneRestorable`, which restores after each change of the location, and the mutation `restore-source/interrupted-run-is-damage`.

**Cost.** The description of an interrupted run counts towards `--keep-snapshots` in later runs.
