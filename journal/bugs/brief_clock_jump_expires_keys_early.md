# A brief forward jump of the clocks removes every key under retention (open)

Case: `brief_clock_jump_expires_keys_early`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** loss (live state; the history stays)

**Trigger:** one ordinary fault, if the nodes share a time server. Two of three wall clocks are a day ahead for some seconds, under a policy of 6 h.

**Promise:** docs/reference/guarantees.md: "not before its duration", under "jumps of any wall clocks"; "no other promise depends on" the times. RETAIN-1 (docs/reference/retention.md) excepts this case, so the pages contradict each other.

**Observed:** all 100 keys are removed at an age of 1 to 10 s, and the correction does not bring them back (3 of 3 runs). The control, with one wrong clock, passes. `Idempotency-Key` survived a jump of a year.

**Cause:** internal/replication/sequencer/retention.go:16 and internal/model/retention/state.go:89 compare record times only, so a jump counts fully as age.

**Elsewhere:** the backlog's deletes (internal/server/prefixdelete/backlog.go, `startPass`). `corrected_slow_clocks_expire_keys_early` has the same cause.

**Fix hint:** limit the age that one batch adds, as `MaxTimeStep` does for request IDs (internal/storage/requesttable/table.go:29), or have the leader withhold cuts that its monotonic clock contradicts.
