# Neither auditor checks the deletes of the principal (retention) (open)

Case: `replay_accepts_early_backlog_delete`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** plain use of `audit replay` or the Python verifier, on a ledger with the defect that they should find. The case writes a signed ledger with the public `ledger` package: a put, a policy of 30 days, and a delete of that key by `(retention)` one day later.

**Promise:** RETAIN-7 (docs/reference/retention.md: both "check that each removal was due under the policy of its time"; the same page says that `(retention)` "removes" the backlog). docs/operations/audit.md#replay says "each removal by a retention policy".

**Observed:** both exit 0 (3 of 3 runs). The control, an equally early removal by a cut, makes both exit 1. The backlog is every key that existed when the policy was set, so a policy's largest removal is unaudited.

**Cause:** audit/cuts.go:44 (`retentionRecords.addRecord`) and verifier/cuts.py (`apply_transaction`) examine only the two system keys. No code in audit/ or verifier/ reads the principal `(retention)`.

**Elsewhere (code reading):** a delete by `(retention)` of a key under no policy passes too.

**Fix hint:** for each write of `(retention)`, require a delete under a policy with `has_backlog`, whose previous version is at least the duration old; the time samples give that. Or restrict the promise to cuts.
