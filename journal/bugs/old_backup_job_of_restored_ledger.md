# A 0.1.0 job made backups that did not restore

Case: `old_backup_job_of_restored_ledger`. Found by a model tester.

**How it showed.** After the finalize step, the job exited 0 for a ledger that 0.1.0 had restored, and `restore` needed `--forget-parent`.

**Cause.** The node offered an old caller a plan without a snapshot, although that ledger's records do not give its state.

**Fix.** The node refuses that plan, and says to upgrade the command.

**Test.** `tests/TestOldBackupJobOfARestoredLedgerFailsAfterTheFinalizeStep`, and the mutation `restore-source/old-job-without-snapshot`.

**Cost.** That job fails, after its timeout, until it is upgraded.

**How it ended.** The fix and the case were deleted with [the end of interoperation with 0.1.0 and 0.2.0-dev](../decisions/160-refusing-old-releases.md). The case `old_backup_job_after_finalize_prevents_old_restore` covers what remains.
