# One endpoint that answers 421 fails a planned switch, with advice to use `--accept-loss`

Case: `standby_commands_stop_at_one_wrong_ledger`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** one ordinary fault. A node was down during a promotion. It has returned, and has not yet received that promotion. It is the first endpoint of the new cluster, which the operator now switches to its own standby.

**Promise:** STANDBY-5 (docs/operations/standby.md#promoting): a switch is refused if the cluster does not answer. docs/reference/api.md#errors: after 421, send the request again to any node.

**Observed:** two of three members serve, but the command fails at once: `a planned switch needs the cluster; if that is lost, --accept-loss promotes the standby as far as it has come: ... status 421`. 4 of 4 runs failed. The control, with that node down, passed 3 of 3.

**Cause:** `exchangeState` (internal/admin/promotion/standby.go:243) takes every status 4xx except 429 for the answer of the whole cluster.

**Elsewhere:** `standby cancel`, `init`, `remove` and `set-key` use the same function. For `cancel`, the fence would stay until the operator names other endpoints. The status 404 of one foreign endpoint is final too.

**Fix:** Statuses 404 and 421 are final only once every endpoint has given one, and 408 is retried.

**Test:** `promotion/TestCommandsPassOverForeignAndOlderNodes`.

**Cost:** None.
