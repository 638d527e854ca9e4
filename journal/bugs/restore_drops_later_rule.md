# restore --to drops a later rule without a notice, and a held container moves (open)

Case: `restore_drops_later_rule`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** security

**Trigger:** plain use. A container has a hold. The rule that enforces holds is added after version N. Then `backup`, and `restore --to N`.

**Promise:** RULE-1. RULE-6 and docs/reference/rules.md state the behaviour and advise `rule list`, but the steps of docs/operations/backup.md and the command do not, although later revocations are kept and listed.

**Observed:** the source refuses the move with 409. The restore exits 0 and mentions no rule. The new cluster has the hold, and commits the move (3 of 3 runs). The control, which adds the rule before N, passes.

**Cause:** internal/replication/continuation/revocations.go:62 compares only discarded changes of principals.

**Elsewhere:** `restore_revives_shorter_retention_policy`, `restore_revives_replaced_succession_key` and `restore_drops_later_rate_limit`.

**Fix hint:** collect every discarded write of a system key. Keep later rules, or at least list them.
