# After a switch, the backup job copies the superseded ledger and reports success

Case: `backup_job_keeps_copying_superseded_ledger`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise (the backups silently lack every later write)

**Trigger:** plain use. A job runs `backup DIR --credentials backups`. A planned switch completes, and the old nodes keep running. The job runs again.

**Promise:** BACKUP-1 (docs/operations/backup.md#backing-up): after exit status 0, the location holds every write acknowledged before the run. Also STANDBY-10, since these credentials have saved the succession key.

**Observed:** each run exits with status 0, and prints `Backed up ledger OLD_ID` without a warning. The location has nothing of the successor. The job never follows, because no old node refuses it. `LedgerkvNoBackup` exempts a successor with an archive, so no alert would fire for that. 4 of 4 runs failed. The control, without the switch, passed 3 of 3.

**Cause:** internal/server/service/succession.go:38 exempts `OperationBackUp` from `checkServing`. internal/admin/backup/source.go:23 only reads `discovered.json`, and never asks for a statement or reads `successor` of the status.

**Elsewhere:** the same happens when old nodes return after `--accept-loss` (not run). `restore` with the predecessor's `trust.json` does not mention the final fence that names a successor.

**Fix:** A run asks the nodes for their successor, and follows it as a client does. If its source is superseded at the end, as with `--endpoints`, the copy is kept and the run fails, naming the successor.

**Test:** `tests/TestToolsFollowASwitch`.

**Cost:** Two status requests per node and run.
