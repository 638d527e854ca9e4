# Two concurrent `standby promote` runs leave no cluster that serves

Case: `concurrent_promotions_split_standby_nodes`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** cluster stall

**Trigger:** several faults. One of three standby nodes is down. Two operators start a switch at about the same time, each from a copy of the directory. Both wait for one checkpoint, which aligns them.

**Promise:** STANDBY-8 and STANDBY-9 (docs/operations/standby.md#promoting): an interrupted promotion completes when repeated, and at most one successor starts.

**Observed:** each node accepts another promotion, and writes another `trust.json`. They refuse each other as peers, and the old cluster answers 421 for good. Repeating `promote` and `cancel` changes nothing. With proxies that only delay the steps, 4 of 4 runs failed; the sequential control passed 2 of 2. Without proxies, 1 of 31 attempts stalled, with one node promoted and the other refusing. With all three nodes up, 1 of 45 left one node with another genesis, while the winning command exited with status 0.

**Cause:** each run draws its own first term and salt (internal/admin/promotion/promote.go:336, 355), and nothing orders the runs. A node becomes a member and publishes the statement on its own acceptance, before a majority has accepted (internal/replication/standby/commit.go:62).

**Elsewhere:** a second run's `hold` overwrites the prepared state (internal/replication/standby/promotion.go:256), after which the node refuses the decided promotion.

**Fix:** Ballots order the runs in [the decision among the nodes](../decisions/393-deciding-a-promotion.md). The later run takes over or continues the earlier one's promotion, and a node converts only after a majority has accepted.

**Test:** `succession/TestEveryInterleavingDecidesOnePromotion`.

**Cost:** That of the decision.
