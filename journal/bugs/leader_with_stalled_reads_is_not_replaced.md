# A leader with stalled reads was not replaced

A model tester found this on commit 1ef112a. The case is `tests/cases/04-elections/leader_with_stalled_reads_is_not_replaced.py`.

**How it showed.** An overwrite of a key that was only in a table got 504 on every node for 31 s.

**Cause.** The request waited in its prefetch, which no timer covered. Retries of one such key could also take all 512 prefetch slots.

**Fix.** The [stall monitor](leader_that_cannot_replicate_is_not_replaced.md) also times the oldest prefetch, even while other writes commit. One that completes no read for 5 s replaces the leader. If hung reads have taken the slots, nothing commits, which replaces it too.

**Tests.** `TestLeaderIsReplacedIfOneReadHangsWhileOtherWritesCommit` and `TestLeaderIsReplacedWhileRequestsTimeOut/reads_stall`. No test fills the 512 slots. In one run of the case with 1,190 further concurrent writes of stored keys, the leader was replaced, and the write committed after 6.5 s.

**Cost.** One atomic addition per request and per blocking read. A sole voter has no successor, so hung reads can still take its slots.
