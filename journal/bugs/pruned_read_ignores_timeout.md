# Reads of pruned records ignored their timeout

Case: `tests/cases/09-disks/pruned_read_ignores_timeout.py`. A model tester found it on commit 1ef112a.

**Symptom.** With a hung archive they took 15 s, and a multiple of that when they had waited for a slot.

**Cause.** The archive's reader has the context of the replica, and each group of waiters met a timeout of its own.

**Fix.** The request leaves at its deadline; see [the stalled read](read_exceeds_timeout_on_stalled_disk.md). A read that waited while another got no answer for 10 s fails at once with 503.

**Tests.** `blocking/TestStalledCallKeepsOnlyItsOwnSlot` and `tests/TestRequestsEndAtTheirTimeoutWhileAChunkStalls` cover the deadline. `node/TestOnlyTheWaitersOfAHungRemoteReadFailWithIt` covers the waiters.

**Cost.** With the default timeout of 10 s, a hung archive now gives 504 in place of 503. A waiter can get 503 although its own read would have succeeded.
