# The command for a planned switch discards confirmed writes after a failed `--accept-loss`

Case: `planned_switch_completes_stale_lossy_promotion`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** loss

**Trigger:** several faults. The cluster is down. `standby promote --accept-loss` loses its link to the standby just before the step `commit`, so no node is promoted. The cluster returns, reaches its standby, and confirms writes. The operator runs `standby cancel`, and then `standby promote --cluster-dir`, without `--accept-loss`.

**Promise:** STANDBY-5 and STANDBY-6 (docs/operations/standby.md#promoting): a planned switch keeps every transaction, and `--accept-loss` is refused while a standby node sees the cluster serve.

**Observed:** `cancel` is refused, and advises to "complete it with `ledgerkv standby promote`". That command exits 0 and supersedes the healthy cluster. The successor had 0 of the 100 writes confirmed since the return. Only its final output says that transactions are lost. 5 of 5 runs failed. The control, which cuts the link one step earlier, kept all writes in 2 of 2.

**Cause:** internal/admin/promotion/promote.go:99 continues any `promotion.json`, of any age. It does not compare `IsPlanned` with the command's mode, and skips `inspectNodes`. With `--cluster-dir` it even sends the statement to the serving cluster (line 447). `Cancel` (line 371) refuses although no node has accepted.

**Elsewhere:** by reading, a repeated `--accept-loss` skips the check for a serving cluster too. A command that is killed at that point leaves the same file. The standby stays held meanwhile.

**Fix:** The file no longer decides: [the decision among the nodes](../decisions/393-deciding-a-promotion.md) does. A promotion that no node has decided is withdrawn, or refused while a node is down that may have decided it. A command without `--accept-loss` never advances a lossy one, and a repeated `--accept-loss` checks again for a serving cluster.

**Test:** `tests/TestSwitchNeverCompletesALossyPromotion` and `succession/TestEveryInterleavingDecidesOnePromotion`.

**Cost:** That of the decision.
