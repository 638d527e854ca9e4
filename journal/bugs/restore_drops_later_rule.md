# restore --to drops a later rule without a notice, and a held container moves

Case: `restore_drops_later_rule`. Found by a model tester on release 0.3.0.

**Class:** security

**Trigger:** plain use. A container has a hold. The rule that enforces holds is added after version N. Then `backup`, and `restore --to N`.

**Promise:** RULE-1. RULE-6 and docs/reference/rules.md state the behaviour and advise `rule list`, but the steps of docs/operations/backup.md and the command do not, although later revocations are kept and listed.

**Observed:** the source refuses the move with 409. The restore exits 0 and mentions no rule. The new cluster has the hold, and commits the move (3 of 3 runs). The control, which adds the rule before N, passes.

**Cause:** only the discarded changes of principals were examined, also in a later snapshot.

**Fix:** [The merge of discarded settings](../decisions/390-merge-of-discarded-settings.md) unites the rules of the kept version and of every later record. `restore`, `recover` and `standby promote --accept-loss` share that code.

**Test:** `continuation/TestNewLedgerAllowsOnlyWhatTheKeptAndEveryLaterVersionAllowed` fails with the mutation `restored-settings/later-rule-dropped`. `tests/TestRestoreToAnEarlierVersionKeepsLaterRestrictions` requires the result on a restored cluster.

**Cost:** A rule that was removed later is in force again. A ledger holds at most 32 rules, so a larger union keeps the kept and then the newest ones, and the command names each other one.
