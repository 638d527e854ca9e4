# restore --to brings back a shorter retention policy, which removes the keys

Case: `restore_revives_shorter_retention_policy`. Found by a model tester on release 0.3.0.

**Class:** loss (live state; the history stays)

**Trigger:** plain use. A policy is lengthened before any key is due. The operator later undoes a wrong write with `restore --to` a version before that change.

**Promise:** RETAIN-5 (a longer policy saves every unexpired key, and a shorter one needs a confirmation). RETAIN-7 and docs/reference/retention.md state the behaviour; docs/operations/backup.md and the command do not.

**Observed:** both the restored version and the source's end have 100 keys. The restore exits 0 and mentions no policy. The new cluster removes all 100 within 8 s of its start (3 of 3 runs). The control, which lengthens the policy before that version, passes.

**Cause:** only the discarded changes of principals were examined, also in a later snapshot.

**Fix:** [The merge of discarded settings](../decisions/390-merge-of-discarded-settings.md) gives each kept policy its longest later duration, and removes one that was removed later. The first term writes that before any leader can expire a key. `restore`, `recover` and `standby promote --accept-loss` share that code.

**Test:** `continuation/TestNewLedgerAllowsOnlyWhatTheKeptAndEveryLaterVersionAllowed` fails with the mutation `restored-settings/shorter-retention-revived`. `tests/TestRestoreToAnEarlierVersionKeepsLaterRestrictions` requires the result on a restored cluster.

**Cost:** Keys stay longer until the admin repeats a later shortening.
