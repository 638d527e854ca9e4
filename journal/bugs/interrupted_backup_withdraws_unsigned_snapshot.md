# The first run after an upgrade withdrew the snapshot of 0.1.0

Case: `interrupted_backup_withdraws_unsigned_snapshot`. Found by a model tester.

**How it showed.** After a killed run, neither release restored the location.

**Cause.** A snapshot without a statement counted as damaged.

**Fix.** An intact snapshot is never withdrawn. The voters sign it again, and the new statement is stored beside it under `statements/`, before any handover.

**Test.** `tests/TestEveryStepOfABackupLeavesTheSnapshotOfTheFirstReleaseRestorable`, and the case.

**Cost.** A new kind of object, which earlier builds ignore.
