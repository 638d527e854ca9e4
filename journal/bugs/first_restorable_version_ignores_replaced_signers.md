# `backup` printed a first restorable version that `restore` refused

Case: `first_restorable_version_ignores_replaced_signers`. Found by a model tester.

**How it showed.** After two of three members were replaced, the oldest snapshot was still reported.

**Cause.** The run took the oldest listed snapshot without checking its statement.

**Fix.** It reports the oldest snapshot that has its record and a statement of the current voters.

**Test.** `tests/TestLedgerWithoutHistoryIsBackedUpFromItsStartAndBetweenSnapshotPoints`, and the mutation `stored-ledger/unsigned-snapshot-reported`.

**Cost.** A run reads the descriptions up to the first usable one.
