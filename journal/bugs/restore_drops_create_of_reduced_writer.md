# restore --to removes every right of a principal that was reduced from write to create

Case: `restore_drops_create_of_reduced_writer`. Found by a model tester on release 0.3.0.

**Class:** other broken promise

**Trigger:** plain use. A scanner has `write:event/`. The admin reduces it to `create:event/`, as one would after a scanner has overwritten data. Then `backup`, and `restore --to` a version before the reduction.

**Promise:** BACKUP-9 (docs/operations/backup.md#principals: "Old credentials stay valid", and a discarded change "is kept as far as it removed something").

**Observed:** the restored principal has `grants: []`. A put of a new key, which it was allowed at every version of the source, gets 403 (3 of 3 runs), so its outbox would stop. The control, a reduction to `write:event/gate/`, passes.

**Cause:** `IntersectRecords` intersected the bits of two grants. `write` allows all that `create` does, but has another bit.

**Fix:** The intersection of `write` and `create` is `create`. Every new ledger starts at cluster version 3, which has that right. `restore`, `recover` and `standby promote --accept-loss` share that code.

**Test:** `continuation/TestNewLedgerAllowsOnlyWhatTheKeptAndEveryLaterVersionAllowed` fails with the mutation `restored-settings/write-excludes-create`. `tests/TestRestoreToAnEarlierVersionKeepsLaterRestrictions` requires the result on a restored cluster.

**Cost:** None.
