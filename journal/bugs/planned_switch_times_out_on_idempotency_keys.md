# A planned switch cannot complete in a cluster that uses `Idempotency-Key` (open)

Case: `planned_switch_times_out_on_idempotency_keys`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise (each attempt also stops the cluster for 3 s)

**Trigger:** plain use. The cluster holds one day of idempotency keys at 100 requests a second, the example of docs/internals/expiry.md. None was refused. The operator runs `standby promote`.

**Promise:** STANDBY-5, STANDBY-6 and PERF-6 (docs/operations/standby.md#promoting). No page gives a limit for a switch.

**Observed:** with 8,640,000 keys the command fences the cluster, fails with `copy the refusals of the cluster: ... context deadline exceeded`, and lifts the fence. 3 of 3 runs failed. The control, with the same transactions without the header, prepared in 0.21 s and passed once. On a busy host, the export of 17 bytes took 1.4 s for 1 million keys, 2.9 s for 3 million and 7.9 s for 6 million.

**Cause:** `ExportRefusals` (internal/storage/store/refusals.go:65) reads and decodes every inactive row, and each key has one. Every standby node requests its own export while the cluster is fenced (internal/replication/standby/promotion.go:354), within the fixed 3 s of internal/admin/promotion/promote.go:36.

**Elsewhere:** 600,000 refused keys, which are 40 MB, failed likewise with one member and three standby nodes. Refusals above `MaxRefusalBytes` (promotion.go:53) can never be switched.

**Fix hint:** index the rows with refusals, or copy them before the fence and only the changes after it. Derive the timeout from the step `inspect`, which already measures the export.

**Not yet attempted.** A longer timeout would only turn the failure into a pause that grows with the table. The design is that the export of the step `inspect` keeps the names of the rows that it needs, each later flush adds its own, and the export under the fence reads only those rows.
