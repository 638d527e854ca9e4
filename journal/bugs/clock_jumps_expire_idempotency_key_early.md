# Forward jumps of a majority's wall clocks expire an Idempotency-Key early, so a retry executes again (open)

Case: `clock_jumps_expire_idempotency_key_early`. A model developer wrote it for a known limit of [decision 380](../decisions/380-ages-from-monotonic-clocks.md).

**Trigger.** Three nodes. An addition commits with an Idempotency-Key. The wall clocks of two nodes then jump ahead eight times by four hours, with a write after each. The client sends the same bytes again.

**How it shows.** After eight jumps of four hours within 31 s, the retry got a new ID, and the counter was 2. One jump of a day needs five hours, and was not run. Nor was the correction of slow clocks.

**Cause.** Every replica advances the forgotten dates from the batch times, by up to four hours per batch. A fix needs a new cluster version, in which each batch has the leader's measured interval.

**Fix.** None is built.
