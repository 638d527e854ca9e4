# A repeated `standby promote --accept-loss` forgets a received revocation

Case: `repeated_promotion_drops_unsigned_revocation`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** security

**Trigger:** one ordinary fault for a standby. The site is lost within 500 ms after a revocation, which the standby has received without a signature. The first `promote --accept-loss` ends after its step `prepare`. In the case it is refused, because it needs `--other-standbys-stopped`. The operator repeats it with that flag.

**Promise:** STANDBY-7 and STANDBY-8 (docs/operations/standby.md#promoting): received revocations stay in force, even unsigned ones, and a repeated command completes the promotion.

**Observed:** the revoked token reads and writes in the new ledger, with status 200. The output does not name the principal. 6 of 6 runs failed. The control, with the flag on the first run, gave 401 in 5 of 5.

**Cause:** `copySiblingRecords` (internal/replication/standby/promotion.go:315) resets the authenticator, which drops the unsigned frames. The next step `hold` takes `UnsignedWrites` only from those frames (line 178). The right to succeed is checked only after `prepare` (internal/admin/promotion/promote.go:333), so this refusal always drops them.

**Elsewhere:** by reading, an interruption between `prepare` and the decision does the same. So does a restart of the standby's nodes, since the frames are only in memory.

**Fix:** A node [saves](../decisions/394-what-a-node-knows-before-it-has-caught-up.md) the system writes beyond its last signed record after each round, and reports them until its store has passed them. That covers a restart of the node too.

**Test:** `standby/TestUnsignedWritesOutlastAResetAndARestart`.

**Cost:** Two synced files per system write on a standby node.
