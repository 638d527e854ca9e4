# After a restore, a used ID with a false condition is reported as committed (open)

Case: `other_conditions_count_as_retry_after_restore`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** plain use, with a terminal that reuses a request number. Request 1 commits, and a hold is placed. Another request 1 has the same write, and the condition that the hold is absent. It is sent after a restore.

**Promise:** CORE-3 (other content gets 422). docs/operations/backup.md#the-new-ledger states the limit.

**Observed:** the source answers 422. The restored cluster answers 200 `committed` with the first request's ID, while the hold exists (3 of 3 runs). Nothing executes twice. The control, without the restore, passes.

**Cause:** records have no conditions, so internal/server/service/restored.go:36 only checks that the new ones held before the old record.

**Elsewhere:** by the code, a promotion with `--accept-loss`.

**Why it is open:** the first request gives the same record with or without the condition, apart from its random salt. With the condition, the second request is a true retry, which must get the old ID. No check of the restored ledger can tell the two histories apart.

**Failed attempt:** the entry node also evaluated the conditions on unwritten keys in the present state. The case passed, but `TestReusedRequestIDWithAFalseConditionConflictsAfterARestore` failed: a true retry of a committed request got 422 `not_submitted`. The attempt was undone.

**Design:** each record needs a hash of its request's conditions, which needs cluster version 4. [Decision 391](../decisions/391-conditions-of-a-restored-request.md) has that design and the rejected ones.
