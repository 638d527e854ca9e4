# A restored cluster had no backup between snapshot points

Case: `restored_ledger_backup_without_snapshot`. Found by a model tester.

**How it showed.** After 40 flushes without a snapshot point, every run failed.

**Cause.** Retention had dropped the last snapshot point, and `backup` required one of every restored ledger.

**Fix.** If no snapshot point is retained, the node offers its newest flush point with a manifest of its own. The voters sign its rows as they do a snapshot's. Only a ledger whose records do not give its state still requires a snapshot.

**Test.** `tests/TestLedgerWithoutHistoryIsBackedUpFromItsStartAndBetweenSnapshotPoints`, and the mutation `restore-source/no-flush-point`.

**Cost.** Earlier builds can neither copy nor restore such a snapshot. The archive still takes only snapshot points.
