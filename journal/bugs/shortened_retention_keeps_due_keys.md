# After a policy is shortened, due keys stay for up to a whole duration, with a lag of 0 (open)

Case: `shortened_retention_keeps_due_keys`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** plain use. Set a policy of 1 h. Put one key, and another 21 s later. Shorten the policy to 20 s.

**Promise:** RETAIN-1 (docs/reference/retention.md#retention-policies): a key expires at most 1/64 of the duration and a second late. RETAIN-10: `ledgerkv_retention_lag_seconds` shows an overdue removal.

**Observed:** the first key was due at the change, but stayed for 20 s more, against a limit of 1.3 s. The lag was 0 meanwhile. 3 of 3 runs failed. The control, with 20 s from the start, passes. By the same arithmetic, a change from 30 d to 6 h keeps up to 11 h of puts for up to 6 h too long, against 5.6 minutes.

**Cause:** internal/model/retention/editor.go:121-134 keeps the buckets when the duration changes. Each spans 1/64 of the old duration, and is due only with its newest put (state.go:85-90). `GetLag` uses the same time.

**Elsewhere:** `mergeShortestBuckets` (editor.go) also widens buckets, behind a backlog or after a lengthening.

**Fix hint:** state in the manual that keys from before a change can be late by 1/64 of the earlier duration, and compute the lag from a bucket's first put; or remove such keys as a backlog.
