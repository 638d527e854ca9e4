# After a restore, a used ID with a false condition is reported as committed (open)

Case: `other_conditions_count_as_retry_after_restore`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** plain use, with a terminal that reuses a request number. Request 1 commits, and a hold is placed. Another request 1 has the same write, and the condition that the hold is absent. It is sent after a restore.

**Promise:** CORE-3 (other content gets 422). docs/operations/backup.md#the-new-ledger states the limit.

**Observed:** the source answers 422. The restored cluster answers 200 `committed` with the first request's ID, while the hold exists (3 of 3 runs). Nothing executes twice. The control, without the restore, passes.

**Cause:** records have no conditions, so internal/server/service/restored.go:36 only checks that the new ones held before the old record.

**Elsewhere:** by the code, a promotion with `--accept-loss`.

**Fix hint:** store the request's content hash in the record or in the backup's snapshot.
