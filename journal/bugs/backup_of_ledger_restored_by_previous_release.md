# The first backup of a ledger that 0.1.0 restored did not restore

Case: `backup_of_ledger_restored_by_previous_release`. Found by a model tester.

**How it showed.** `backup` exited 0 without a snapshot, and `restore` needed `--forget-parent`.

**Cause.** Only the store has the parent's transaction IDs, and that ledger had no snapshot point yet.

**Fix.** If no snapshot point is retained, the node offers its newest flush point with a manifest of its own. The voters sign its rows as they do a snapshot's. A plan without a snapshot is refused for such a ledger.

**Test.** `tests/TestSecondRestoreWithoutASnapshotNeedsConsent`, and the case.

**Cost.** Earlier builds can neither copy nor restore such a snapshot. The archive still takes only snapshot points. The backup needs a majority that runs this release.
