# A backup job of commit 1ef112a failed for a restored ledger

A lead of a model tester, without a script.

**How it showed.** Against upgraded nodes, the job ended with "the snapshot is not that of the ledger".

**Cause.** A node without a snapshot point offered every caller of cluster version 2 a flush point, which that build cannot check.

**Fix.** Only a caller that sends `Ledger-Snapshot` gets a flush point. Another gets a plan without a snapshot or, if the ledger needs one, an error that says to upgrade the command.

**Test.** `tests/TestLedgerWithoutHistoryIsBackedUpFromItsStartAndBetweenSnapshotPoints`, and the mutation `stored-ledger/flush-point-for-any-caller`.

**Cost.** For a ledger that 0.1.0 restored, or that lacks history, that job still fails while the nodes retain no snapshot point. It used to succeed with a backup that had no snapshot.
