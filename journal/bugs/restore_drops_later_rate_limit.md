# restore --to lifts a later rate limit, and reports that nothing gained is kept (open)

Case: `restore_drops_later_rate_limit`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** security

**Trigger:** plain use. A principal gets a limit of 2 requests a second after version N. Then `backup`, and `restore --to N`.

**Promise:** BACKUP-9 (docs/operations/backup.md#principals: "A discarded change of a principal is kept as far as it removed something").

**Observed:** the restore exits 0 and prints `Principal "gate-17" was changed later, by 2.7: what it gained is not kept`. The principal has no limit, and none of 40 successive writes gets 429 (3 of 3 runs). The control, which sets the limit before N, passes.

**Cause:** internal/model/access/intersect.go:13, `IntersectRecords`, keeps the earlier record's `RateLimit`. internal/cli/operatorcmd/restore.go:131 then describes the change as a gain.

**Elsewhere:** `recover` and a standby's promotion share the function.

**Fix hint:** take the lower of the two limits for each rate, where 0 is unlimited.
