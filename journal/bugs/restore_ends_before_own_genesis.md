# A restore ended before the ledger's own genesis

Case: `restore_ends_before_own_genesis`. Found by a model tester.

**How it showed.** A restored cluster was lost while it archived its parent's chunks again. `restore` exited 0 at version 7 of 41, and a revoked token worked.

**Cause.** Any end that reached the last run record was accepted, and an archive has none.

**Fix.** `checkFirstTermSigned` requires a checkpoint at or after the ledger's own genesis record, in `restore` and in `recover`. That checkpoint also covers the revocations that the first restore carried over. The error names the parent. With `--to`, the restore proceeds, and reads the revocations in the ancestors' parts of the location.

**Test.** `tests/TestRestoreRefusesASourceThatEndsBeforeItsGenesis`, and the mutation `restore-source/ends-before-genesis`.

**Cost.** The operator must repeat the command with the parent's `trust.json`.
