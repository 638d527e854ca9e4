# Placement returns the leadership to a node with a slow uplink, which then keeps it (open)

Case: `placement_returns_leadership_to_slow_node`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** cluster stall

**Trigger:** one ordinary fault. Under load, the leader's outbound links fall to 30 kB/s; the other nodes remain a fast majority. That node has a `leader_priority` or, with default settings, the best round trips.

**Promise:** CORE-16 and CORE-15 (docs/internals/failure-detection.md, docs/reference/guarantees.md).

**Observed:** 3 of 3 runs failed. The leader hands over for "saturated links", the cluster recovers, and 3 to 4 s later the successor transfers back for "placement". The cluster then commits 48 of 600 handoffs/s for the remaining minute. The control (same fault, no priority) commits 595. One run without any setting (round trips of 10, 10 and 40 ms) behaved alike. With large segments blocked instead (MTU black hole), five versions committed in 55 s. Nothing was lost.

**Cause:** the node receives fast, so it is current and `MayLead` (internal/replication/consensus/placement.go:62). A first loss has no backoff, whatever its reason (internal/replication/sites/planner.go:106). Its second leadership starts with `mayShareCause` (internal/replication/detector/saturation.go:42), so it waits five minutes, although its successor's links were fast. By the code, the cycle then repeats.

**Elsewhere:** a transfer for stalled reads or commits is undone likewise, and each multiplies the stall timeout by four, up to 80 s. `slow_site_uplink_keeps_leadership` has another cause, and its fix alone would end here.

**Fix hint:** bar a node that resigned for slowness from placement for minutes. Reset the backoff once a successor's links were fast.
