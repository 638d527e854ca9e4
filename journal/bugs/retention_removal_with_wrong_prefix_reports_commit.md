# PUT /v1/retention reports a removal with a mistyped prefix as committed (open)

Case: `retention_removal_with_wrong_prefix_reports_commit`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer (keys are then removed)

**Trigger:** plain use. To keep the keys under `event/`, a program sends `seconds` 0 with the prefix `event` and the current `transaction_id`.

**Promise:** RETAIN-5 (after a removal the remaining keys stay). `ledgerkv retention remove event` refuses the same mistake.

**Observed:** 200 with `committed` and the ID of the earlier change. The policy continues, and removes the key (3 of 3 runs). The control, with the right prefix, passes.

**Cause:** internal/server/service/retention.go:113 takes any request that changes nothing for a repeat, before it compares `transaction_id`.

**Elsewhere:** by the code, the clients' `PutRetention`.

**Fix hint:** a repeat of a committed removal has an outdated `transaction_id`. Refuse a removal without a policy if the ID is current.
