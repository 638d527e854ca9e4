# restore --to lifts a later rate limit, and reports that nothing gained is kept

Case: `restore_drops_later_rate_limit`. Found by a model tester on release 0.3.0.

**Class:** security

**Trigger:** plain use. A principal gets a limit of 2 requests a second after version N. Then `backup`, and `restore --to N`.

**Promise:** BACKUP-9 (docs/operations/backup.md#principals: "A discarded change of a principal is kept as far as it removed something").

**Observed:** the restore exits 0 and prints `Principal "gate-17" was changed later, by 2.7: what it gained is not kept`. The principal has no limit, and none of 40 successive writes gets 429 (3 of 3 runs). The control, which sets the limit before N, passes.

**Cause:** `IntersectRecords` kept the earlier record's limit.

**Fix:** It takes the lower of each rate, where 0 is no bound, and the command prints the result. `restore`, `recover` and `standby promote --accept-loss` share that code.

**Test:** `continuation/TestNewLedgerAllowsOnlyWhatTheKeptAndEveryLaterVersionAllowed` fails with the mutation `restored-settings/later-rate-ignored`. `tests/TestRestoreToAnEarlierVersionKeepsLaterRestrictions` requires the result on a restored cluster.

**Cost:** A limit that was raised later stays low until the admin repeats that change.
