# A standby that is replaying the ledger can be promoted with a replaced succession key (open)

Case: `replaying_standby_accepts_replaced_succession_key`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** security

**Trigger:** several faults. The succession key leaks, and is replaced. The standby's only node is emptied, and loses the cluster before its replay reaches the change. Then `standby promote --accept-loss` with the replaced key and the standby's directory.

**Promise:** STANDBY-5 (a promotion needs the succession key); docs/operations/standby.md (`set-key` replaces the key).

**Observed:** exit status 0. The successor serves 1,006 of about 400,000 keys (3 of 3 runs). The control, with a complete replay, gets 403. Whether clients or old members follow was not run; by the manual they check the current key.

**Cause:** internal/server/node/standby_backend.go:79 takes the key of the replayed state, or that of `standby init`.

**Elsewhere:** the same function decides which statements a standby accepts. With several nodes, a majority must be replaying.

**Fix hint:** store the newest key that the node has seen beside its configuration, or ask the cluster for it before the replay.
