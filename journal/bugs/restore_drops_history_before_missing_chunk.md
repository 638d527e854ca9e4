# One missing chunk made a restore drop all earlier ones

Case: `restore_drops_history_before_missing_chunk`. Found by a model tester.

**How it showed.** `restore` exited 0 with a warning, without 15 intact chunks.

**Cause.** A ledger has one first version, and the command moved that past the gap without consent.

**Fix.** Both commands fail without `--accept-missing-history`, unless the ledger never had the records or `backup --skip-history` omitted them. A run records where its unbroken records start.

**Failed attempt.** Recognizing an intended gap by the snapshot after it failed in the backup model, because `--keep-snapshots` deletes that snapshot.

**Test.** `tests/TestRestoredLedgerReportsTheHistoryThatItLacks`, `backup/TestRestoreGivesUpHistoryOnlyWithConsent`, and the mutation `restore-source/history-dropped`.

**Cost.** A new flag and the field `first_version` of a run record. The older chunks stay in the source, but the new ledger cannot serve them.
