# A node that was down at the promotion never joined once a promoted node was replaced

Case: `replacement_keeps_pending_node_from_promotion`. Found by a model tester on release 0.3.0.

**Class:** stall

**Observed:** Node 3 is down during a switch, and the new cluster replaces node 2. Each repeat of `standby promote` failed, because only one node had accepted the promotion.

**Cause:** Every run counted the acceptances among the original addresses again.

**Fix:** [Decision 393](../decisions/393-deciding-a-promotion.md) records the decision and delivers it without a count, and already passed the case. A `promotion.json` of release 0.3.0 now counts as decided too if the directory's `trust.json` has its genesis; no test covers that branch.

**Test:** The case.

**Cost and limits:** None.
