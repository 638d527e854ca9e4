# A rotation with the command of 0.2.0 removes the principal's rate limit (open)

Case: `previous_release_rotation_removes_rate_limit`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** security

**Trigger:** plain use. A job that still has the binary of 0.2.0 runs `principal rotate` against a finalized cluster.

**Promise:** UPGRADE-4 (clients of 0.2.0 keep working) and USAGE-4. docs/operations/usage.md states the limit.

**Observed:** exit status 0, and the principal has no `rate_limit` (3 of 3 runs). The control, with the current binary, passes.

**Cause:** internal/server/service/principals.go:132 takes an absent field for a removal.

**Elsewhere:** by the manual, `principal update` of 0.2.0 and any `PUT` without the field.

**Fix hint:** keep the limit if the field is absent, and remove it only for explicit zeros.
