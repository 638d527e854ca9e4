# The correction of slow clocks removes new keys at once (open)

Case: `corrected_slow_clocks_expire_keys_early`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** loss (live state; the history stays)

**Trigger:** one ordinary fault, if the nodes share a time server. Two of three wall clocks fall an hour behind, for longer than a policy's duration. A key is put, and the clocks are corrected.

**Promise:** RETAIN-1 (docs/reference/retention.md): "A key never expires early, unless a majority of the clocks is ahead". No clock is ever ahead here, and the journal does not admit this variant.

**Observed:** under a policy of 20 s, the key is absent within 0.1 s of its put and the correction (3 of 3 runs). Without the correction it was still present after 4 s. Its record has the time of the jump, 35 s too early, and a bound of 250 ms. The control, with one slow clock, passes.

**Cause:** internal/replication/sequencer/batch.go:30 repeats the last record time while the clocks are behind it. internal/model/retention/state.go:89 then counts the whole period as the key's age.

**Elsewhere:** a shorter period removes keys early by its length. Reads by time use the same frozen times.

**Fix hint:** while the leader's clock is behind the last record, advance the keys' time by the monotonic clock, or widen the bound. Retention already honours a wide bound.
