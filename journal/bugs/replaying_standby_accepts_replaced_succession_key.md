# A standby that is replaying the ledger can be promoted with a replaced succession key

Case: `replaying_standby_accepts_replaced_succession_key`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** security

**Trigger:** several faults. The succession key leaks, and is replaced. The standby's only node is emptied, and loses the cluster before its replay reaches the change. Then `standby promote --accept-loss` with the replaced key and the standby's directory.

**Promise:** STANDBY-5 (a promotion needs the succession key); docs/operations/standby.md (`set-key` replaces the key).

**Observed:** exit status 0. The successor serves 1,006 of about 400,000 keys (3 of 3 runs). The control, with a complete replay, gets 403. Whether clients or old members follow was not run; by the manual they check the current key.

**Cause:** internal/server/node/standby_backend.go:79 takes the key of the replayed state, or that of `standby init`.

**Elsewhere:** the same function decides which statements a standby accepts. With several nodes, a majority must be replaying.

**Fix:** Each node, also a member, [saves](../decisions/394-what-a-node-knows-before-it-has-caught-up.md) the newest key beside its configuration, and verifies proofs and statements only with that. A node that has never seen the replacement cannot know of it.

**Test:** `successor/TestReplayRevivesNoReplacedKey`.

**Cost:** One small file.
