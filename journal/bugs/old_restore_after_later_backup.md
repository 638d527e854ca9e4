# The first backup after the finalize step took away the way back

Case: `old_restore_after_later_backup`. Found by a model tester.

**How it showed.** Release 0.1.0 could no longer restore the backup from before the upgrade.

**Cause.** Release 0.1.0 reads the whole chunk or tail that holds `--to`, and the later run put the upgrade record into it.

**Fix.** After the finalize step, `backup` refuses a location with earlier backups of a ledger that began at cluster version 1, unless it has `--upgrade-location`. A marker records that consent.

**What remains.** A job of 0.1.0 has the same effect (`CASE_BACKUP_RELEASE=old`). A node does not learn the job's location, so it could only refuse every such job, which the upgrade promises not to do. The procedure now gives the backup of step 1 a location of its own.

**Test.** `tests/TestUpgradeKeepsEvidenceValidInBothVerifiers`, and the mutation `restore-source/location-upgraded-silently`.

**Cost.** A scheduled job fails after the finalize step until it has a new location or the flag. That also applies once to a location that 1ef112a continued without compressing a chunk.
