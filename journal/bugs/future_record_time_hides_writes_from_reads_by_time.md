# After a brief forward jump of the clocks, reads by time return the state before it (open)

Case: `future_record_time_hides_writes_from_reads_by_time`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** one ordinary fault, if the nodes share a time server. Two of three wall clocks are a year ahead for one commit, and are corrected. A container passes from A to B, and is read as of a later time.

**Promise:** TIME-3 (docs/reference/guarantees.md#record-times): a read by time is right or fails. The page admits that a future time persists. All clocks are right at the write and at the read.

**Observed:** status 200 with "held by A", for a time at least 2 s after B's commit (3 of 3 runs). By the code, that lasts until the true time reaches the future one. The control, with one wrong clock, passes.

**Cause:** internal/replication/sequencer/batch.go:30 gives every later record the future time. internal/server/ledgerread/time_search.go, `waitUntilTimePassed`, takes such a time as proof that the requested time has passed.

**Elsewhere:** not run: `audit get --as-of`, `audit export --to` and standby reads use the same record times.

**Fix hint:** fail with `time_uncertain` if the next record's time is in the future, for which every node already has an alarm. Offer a way to end a future time.
