# restore --to revives a replaced succession key, whose holder can stop the cluster

Case: `restore_revives_replaced_succession_key`. Found by a model tester on release 0.3.0.

**Class:** security

**Trigger:** plain use. The succession key leaks, and `standby set-key` replaces it after version N. Then `backup`, and `restore --to N`.

**Promise:** BACKUP-9 (revocations anywhere in the source stay in force); docs/operations/standby.md (`set-key` replaces the key that "can stop the cluster"). No document admits it.

**Observed:** the restore exits 0 and mentions no key. A statement of the replaced key, sent to `PUT /v1/succession` without a credential, gets 200. A write then gets 421 (3 of 3 runs). The control, which replaces the key before N, passes. The script signs the statement by a restore of the new ledger's backup, with an unrelated CA.

**Cause:** the key was read from the kept state alone.

**Fix:** In [the merge of discarded settings](../decisions/390-merge-of-discarded-settings.md), a discarded change of the key leaves the new ledger without one. `--succession-key` names one, unless that key was replaced. A promotion treats its unsigned records likewise. `restore`, `recover` and `standby promote --accept-loss` share that code.

**Test:** `continuation/TestNewLedgerAllowsOnlyWhatTheKeptAndEveryLaterVersionAllowed` fails with the mutation `restored-settings/replaced-key-revived`. `tests/TestRestoreToAnEarlierVersionKeepsLaterRestrictions` requires the result on a restored cluster.

**Cost:** The operator repeats `standby set-key`. Adopting the newest key, as the report suggested, would let a forged record stop the new cluster.
