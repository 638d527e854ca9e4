# A follower behind a slow link reports ready while all its default reads time out (open)

Case: `lagging_follower_reports_ready`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** one ordinary fault. The leader's link to one follower carries 60% of the log's rate. No sites are needed.

**Promise:** OPS-6: `/readyz` is 200 only if the node can serve reads and writes (docs/reference/api.md#node-endpoints).

**Observed:** 4 of 4 runs failed. The follower was 12 to 14 s behind and every default read got 504, but 85% or more of its `/readyz` answers were 200. A load balancer therefore keeps sending it reads. Both controls served all reads. At 1,500 handoffs/s the node was ready in another site (20 of 20 samples), but not on a local link. Release 0.2.0 fails too.

**Cause:** `HandleEnvelope` (internal/replication/consensus/inbound.go:91) assigns `leaderAppliedIndex` from every message of the leader. An append that has waited in the queue carries an index as old as itself, and replaces that of the last heartbeat. `advanceTarget` (apply_tracker.go:38) then finds the node current and clears its deadline. This lasts while the lag fits Raft's window of 1,024 appends.

**Elsewhere:** a relayed append is outdated in the same way (seen with `slow_relay_link_leaves_follower_behind`). `advanceLogHold` (internal/replication/replica/log_hold.go) releases the peers' logs on the same count. `replicatedIndex` and the detector's report also come from delayed appends.

**Fix hint:** keep the maximum of `leaderAppliedIndex` within a term.
