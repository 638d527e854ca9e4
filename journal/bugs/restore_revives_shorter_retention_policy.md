# restore --to brings back a shorter retention policy, which removes the keys (open)

Case: `restore_revives_shorter_retention_policy`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** loss (live state; the history stays)

**Trigger:** plain use. A policy is lengthened before any key is due. The operator later undoes a wrong write with `restore --to` a version before that change.

**Promise:** RETAIN-5 (a longer policy saves every unexpired key, and a shorter one needs a confirmation). RETAIN-7 and docs/reference/retention.md state the behaviour; docs/operations/backup.md and the command do not.

**Observed:** both the restored version and the source's end have 100 keys. The restore exits 0 and mentions no policy. The new cluster removes all 100 within 8 s of its start (3 of 3 runs). The control, which lengthens the policy before that version, passes.

**Cause:** internal/replication/continuation/revocations.go:62 carries over only discarded changes of principals.

**Elsewhere:** by the same code, a restore to just before a mistaken policy's first removal repeats that removal. `recover` and a promotion with `--accept-loss` can drop a change at the source's end.

**Fix hint:** keep the longer duration or the removal of a policy, or require a confirmation that names the prefix and the number of due keys.
