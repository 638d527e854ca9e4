# A planned switch could not complete in a cluster that uses `Idempotency-Key`

Case: `planned_switch_times_out_on_idempotency_keys`. Found by a model tester on release 0.3.0.

**How it showed.** With 8,640,000 keys and no refusal, the command fenced the cluster, failed with `copy the refusals of the cluster: ... context deadline exceeded`, and lifted the fence.

**Cause.** Each export read every row of the request table, and the one under the fence had 3 s.

**Fix.** The exports before the fence build an index of the rows with refusals, over as many requests as that takes, and each later change updates it. The export under the fence reads no stored row, and its timeout follows the measured one.
The step `prepare` of the case takes 0.27 s. See [decision 422](../decisions/422-index-of-refusals.md).

**Test.** `TestResumedExportEqualsAFullScanAndReadsEachRowOnce`.

**Cost.** A member keeps the index for ten minutes after an export. The members need this release. The refusals themselves remain limited: see `planned_switch_refused_for_many_refusals`.
