# restore --to revives a replaced succession key, whose holder can stop the cluster (open)

Case: `restore_revives_replaced_succession_key`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** security

**Trigger:** plain use. The succession key leaks, and `standby set-key` replaces it after version N. Then `backup`, and `restore --to N`.

**Promise:** BACKUP-9 (revocations anywhere in the source stay in force); docs/operations/standby.md (`set-key` replaces the key that "can stop the cluster"). No document admits it.

**Observed:** the restore exits 0 and mentions no key. A statement of the replaced key, sent to `PUT /v1/succession` without a credential, gets 200. A write then gets 421 (3 of 3 runs). The control, which replaces the key before N, passes. The script signs the statement by a restore of the new ledger's backup, with an unrelated CA.

**Cause:** internal/admin/restore/succession.go:13 reads the key from the kept state, and ignores discarded writes of it.

**Elsewhere:** by the code, `recover`, and standby addresses that were removed after N.

**Fix hint:** keep the newest key of the readable source, or no key, and say so.
