# After finalizing, 0.2.0 cannot restore the archive even to its own versions (open)

Case: `previous_release_cannot_restore_archive_after_finalizing`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** plain use. A cluster with an archive is upgraded and finalized. To go back, the operator runs `restore --to` of 0.2.0 with a version from before the upgrade.

**Promise:** UPGRADE-10 protects only backup locations. docs/operations/upgrading.md#go-back says that the archive "has no such protection".

**Observed:** `upgrade finalize` does not mention the archive. The restore exits 1 with "corrupt ledger data: ... unknown record kind" (3 of 3 runs). The control, without the finalize step, passes.

**Cause:** the nodes add records of cluster version 3 to the same location, and 0.2.0 decodes the records after `--to` too. The only guard is in internal/admin/backup/destination.go:70.

**Elsewhere:** none found.

**Fix hint:** have `upgrade finalize` warn unless a backup from before it exists, or let `audit extract` write a source that 0.2.0 can restore.
