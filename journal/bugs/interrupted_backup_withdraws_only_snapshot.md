# An interrupted run withdrew the only snapshot

Case: `interrupted_backup_withdraws_only_snapshot`. Found by a model tester.

**How it showed.** After two replacements and a killed run, no flag restored the earlier backup.

**Cause.** A statement whose signers had left counted as damage, and the description was moved away before its replacement was copied.

**Fix.** An intact snapshot is never withdrawn. The voters sign it again, and the new statement is stored beside it under `statements/`, before any handover.

**Wrong guess.** The test first failed for another reason: a node whose first snapshot was still being written offered none. The node now waits for that flush.

**Test.** `tests/TestEveryStepOfABackupWithoutHistoryLeavesTheEarlierOneRestorable`, which restores after each change of the location, and the mutation `restore-source/unsigned-snapshot-withdrawn`.

**Cost.** A new kind of object, which earlier builds ignore.
