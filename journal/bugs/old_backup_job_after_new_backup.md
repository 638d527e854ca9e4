# One backup with the new binary stopped the 0.1.0 job

Case: `old_backup_job_after_new_backup`. Found by a model tester.

**How it showed.** Every later run of that job failed with `chunk magic is "LKVCHZIP"`.

**Cause.** The new binary compressed the chunks of any location at cluster version 2.

**Fix.** After the finalize step, `backup` refuses a location with earlier backups of a ledger that began at cluster version 1, unless it has `--upgrade-location`. A marker records that consent.

**Test.** `tests/TestUpgradeKeepsEvidenceValidInBothVerifiers`, and the mutation `restore-source/location-upgraded-silently`.

**Cost.** A scheduled job fails after the finalize step until it has a new location or the flag. That also applies once to a location that 1ef112a continued without compressing a chunk.

**How it ended.** The fix and the case were deleted with [the end of interoperation with 0.1.0 and 0.2.0-dev](../decisions/160-refusing-old-releases.md). The case `old_backup_job_after_finalize_prevents_old_restore` covers what remains.
