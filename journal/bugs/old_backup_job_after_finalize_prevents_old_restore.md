# A backup job of 0.1.0 after the finalize step ends that release's restore

Case `old_backup_job_after_finalize_prevents_old_restore`. A model developer wrote it for [a lead](leads-backup-and-archive.md).

**How it shows.** A cluster of 0.1.0 is backed up, upgraded and finalized, and the job of 0.1.0 runs once more. That release's `restore` then fails with "corrupt ledger data".

**Cause, and why it is open.** Release 0.1.0 fails to restore a location with the upgrade record, also with `--to`.
A backup of any later write must hold that record, because the Merkle tree covers it. So the job must either fail or end that release's restore of its location.
The case `old_backup_job_after_new_backup` requires that the same job, on the same location, succeeds and stores the last write. No node satisfies both, and current backups matter more.

**How it ended.** With [the end of interoperation with 0.1.0 and 0.2.0-dev](../decisions/160-refusing-old-releases.md), a node refuses a backup command that cannot read the active cluster version, before that command writes anything. The case now runs 0.2.0 against cluster version 3.
