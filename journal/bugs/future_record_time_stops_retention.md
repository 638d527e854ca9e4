# After a brief forward jump of the clocks, no key expires until the true time catches up (open)

Case: `future_record_time_stops_retention`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** one ordinary fault, if the nodes share a time server. Two of three wall clocks are a year ahead for one commit, and are corrected. A key is then put under a policy of 5 s.

**Promise:** RETAIN-1 (at most 1/64 of the duration plus a second late) and RETAIN-10 (docs/reference/retention.md). docs/reference/guarantees.md says that no other promise depends on a future time.

**Observed:** the key stays for the 30 s of the script, with a record time a year ahead, and `ledgerkv_retention_lag_seconds` is 0 (3 of 3 runs). The control, with one wrong clock, passes. A cluster that relies on retention grows for the whole length of the jump.

**Cause:** internal/replication/sequencer/batch.go:30 freezes record times at the future one, and internal/model/retention/state.go:89 and :149 measure age and lag by them.

**Elsewhere:** not run: the expiry of idle clients and of `Idempotency-Key` rows.

**Fix hint:** count age by the monotonic clock while the record time is in the future, or give the operator a record that ends it.
