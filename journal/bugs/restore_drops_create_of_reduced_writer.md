# restore --to removes every right of a principal that was reduced from write to create (open)

Case: `restore_drops_create_of_reduced_writer`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** plain use. A scanner has `write:event/`. The admin reduces it to `create:event/`, as one would after a scanner has overwritten data. Then `backup`, and `restore --to` a version before the reduction.

**Promise:** BACKUP-9 (docs/operations/backup.md#principals: "Old credentials stay valid", and a discarded change "is kept as far as it removed something").

**Observed:** the restored principal has `grants: []`. A put of a new key, which it was allowed at every version of the source, gets 403 (3 of 3 runs), so its outbox would stop. The control, a reduction to `write:event/gate/`, passes.

**Cause:** internal/model/access/intersect.go:31 computes `leftGrant.Rights & rightGrant.Rights`. `Write` covers `Create` (`IncludesGrants` in record.go knows that), but they are different bits.

**Elsewhere:** `IntersectRecords` also ignores `RateLimit`, so a limit that was set after the restored version is dropped (seen once). By code reading, `recover` and a standby's promotion use the same function.

**Fix hint:** add `Create` to a grant with `Write` before intersecting, and remove it again where the result has `Write`. A restored ledger's cluster version must allow `create`.
