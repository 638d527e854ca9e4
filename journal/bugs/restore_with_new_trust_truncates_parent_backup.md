# A restore with the new trust.json kept a fraction of the parent's backup

Case: `restore_with_new_trust_truncates_parent_backup`. Found by a model tester.

**How it showed.** `restore` exited 0 at version 4 of 1,507.

**Cause.** The parent's backup showed through up to `shared_version`, without its tails and run records, and nothing compared the end with the genesis version.

**Fix.** `checkFirstTermSigned` requires a checkpoint at or after the ledger's own genesis record, in `restore` and in `recover`. That checkpoint also covers the revocations that the first restore carried over. The error names the parent. With `--to`, the restore proceeds, and reads the revocations in the ancestors' parts of the location.

**Test.** `tests/TestRestoreRefusesASourceThatEndsBeforeItsGenesis`, and the mutation `restore-source/ends-before-genesis`.

**Cost.** The operator must repeat the command with the parent's `trust.json`.
