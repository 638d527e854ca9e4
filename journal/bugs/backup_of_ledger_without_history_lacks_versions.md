# A ledger without history could not be restored to its own earlier versions

Case: `backup_of_ledger_without_history_lacks_versions`. Found by a model tester.

**How it showed.** `restore --to` failed for a version before the first backup's snapshot, and `backup` had not said so.

**Cause.** A run stored only the newest snapshot, and no replay from version 1 was possible.

**Fix.** The first run for a location stores the oldest snapshot that the nodes retain, and every run prints the first restorable version.

**What remains.** If the first backup comes more than 8 to 40 flushes after the restore, the earlier states exist on no node. Records hold only the hash of a replaced value, so those states cannot be derived backwards.

**Test.** `tests/TestLedgerWithoutHistoryIsBackedUpFromItsStartAndBetweenSnapshotPoints`, and the mutation `restore-source/no-oldest-snapshot`.

**Cost.** The header `Ledger-Snapshot`, and a longer replay until the second run.
