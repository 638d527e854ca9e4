# A slow uplink of the leader's site limits the whole cluster until it ends (open)

Case: `slow_site_uplink_keeps_leadership`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** cluster stall

**Trigger:** one ordinary fault. In sites of 2+2+1, 10 ms apart and under load, the links of the leader's site fall to about a seventh of the log's rate. The other three nodes remain a fast majority.

**Promise:** CORE-16, and the rule for links below "a quarter of what they recently did" (docs/internals/failure-detection.md). Journal/decisions/206 admits only links that were always slow.

**Observed:** 4 of 4 runs failed, committing 36 of 300 writes/s; both controls passed. With kernel TCP and `bench`, 3 of 10 runs kept the leader in the slow site, at 300 to 600 of 4,500 or 6,000 handoffs/s, with waits up to 49 s. The other seven elected a remote node. Nothing was lost.

**Cause:** the leader detects "saturated links", but its site peer has the longest log. `chooseSuccessor` (internal/replication/consensus/succession.go:53) usually names it, and it also wins elections. It shares the uplink. Its monitor starts with `peakBytesPerSecond` 0 (internal/replication/detector/saturation.go:42), so `isSlow` (line 74) holds only below 64 KiB/s. Placement sees only round trips.

**Elsewhere:** an election after delayed heartbeats ended the same way (one run).

**Fix hint:** after "saturated links", exclude the leader's site from the succession and the election. Seed a new leader's peak with the log rate that it recently received.
