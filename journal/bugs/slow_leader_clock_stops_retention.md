# A leader with a slow clock stops a retention policy that has a backlog (open)

Case: `slow_leader_clock_stops_retention`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** one ordinary fault. A key exists under `event/`, which then gets a policy of 10 s. The leader's wall clock jumps back by an hour. The other two clocks are right.

**Promise:** RETAIN-4 (docs/reference/retention.md#retention-policies): the backlog is removed at most 1/8 of the duration late. RETAIN-1: age is counted in ledger time. The fault model includes jumps of wall clocks.

**Observed:** after 40 s, neither the old key nor a later one has expired. The node keeps leading and commits writes. Its own `ledgerkv_retention_lag_seconds` is 0, and that of the followers 32. 3 of 3 runs failed. The control removes both keys within 12 s. A policy without a backlog, and a clock that is ahead, both passed (one run each).

**Cause:** internal/server/prefixdelete/backlog.go:129 compares the local wall clock with two ledger times, to decide when to start the next pass. So the pass is late by the clock's whole error, and no cut advances meanwhile. A new policy has a backlog for one whole duration.

**Elsewhere:** internal/server/node/metrics.go:42 computes the lag from the local wall clock too.

**Fix hint:** schedule the passes by the monotonic clock, or by the majority's time that the leader gives its records.
