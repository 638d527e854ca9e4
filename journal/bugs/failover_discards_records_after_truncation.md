# A failover silently gave up the records that damage had taken from a node

No case. Found by a fixer who read the change of decision 420.

**Class:** loss

**Observed:** Node 1 truncates its open chunk at a damaged record, node 2 is behind, and node 3, which has the records, is down. `--accept-loss` kept the shorter ledger, and named no damage. With node 3 up, nothing was lost, since the most advanced node decides.

**Cause:** A restart has always truncated that chunk, and since decision 420 the scrub does too. The check in the step prepare then sees an intact chunk.

**Fix:** The node records the truncation until it has caught up with the cluster. The command fails while any node takes no part, and otherwise warns ([decision 450](../decisions/450-damage-around-a-promotion.md)).

**Test:** `TestFailoverAfterATruncationWaitsForTheNodeWithTheRecords` for a restart, with a mutation, and `standby/TestTruncationKeepsTheKnownEndOfTheLedger`. No process test lets the scrub find the damage. `standby/TestPreparationRefusesADamagedOpenChunk` covers the check of the step prepare again.

**Cost and limits:** If the absent node is lost, the operator must delete one file. A file that was deleted or shortened while the node was stopped leaves no such record.
