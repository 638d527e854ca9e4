# recover ended before the last record of its backup

Case: `recover_ignores_end_of_backup_run`. Found by a model tester.

**How it showed.** With a stale survivor and a `--history` backup whose tail object was missing, `recover` exited 0 without a write and a revocation. `restore` refused the same location.

**Cause.** `recover` compared its result with the survivors and with damaged increments, but not with the run record.

**Fix.** A run record or a snapshot beyond the last merged record is a loss, and needs `--accept-loss`. With that flag, the revocations in the later snapshot stay in force, by the code that `restore` uses.

**Test.** The case, `backup/TestRecoverNeedsConsentToEndBeforeItsHistory`, and one mutation.

**Cost.** A recovery from a stale survivor and an interrupted backup needs `--accept-loss`.
