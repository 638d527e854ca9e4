# `recover` ignored the records in `ledger.damaged/`

Case: `recover_ignores_quarantined_records`. A model developer reproduced it from a lead.

**How it showed.** One byte of a survivor's open chunk was damaged, and the node started once. `recover` then failed, and `--accept-loss` offered version 1 of 815.
The loss was reported because the log or the newest delta showed the later records. Without either, which only the Go test has, it was silent.

**Cause.** A start moves everything after the damage to `ledger.damaged/`, and `recover` did not read that directory.

**Fix.** Its files with an intact frame after the survivor's ledger are further copies. They rank after the logs, because a node also moves altered records with valid checksums there.

**Tests.** `backup/TestRecoverReadsQuarantinedRecords` and `TestQuarantinedRecordNeverReplacesALoggedOne`. Mutations: `quarantine-ignored`, `quarantine-precedes-log`.

**Cost.** The newest such files are read once more. One that `force-rejoin` has orphaned can make `recover` fail; delete it from the copy of the directory.
