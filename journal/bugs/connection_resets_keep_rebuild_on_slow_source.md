# Connection resets kept a rebuild on a slow source

Case: `connection_resets_keep_rebuild_on_slow_source`. A model tester found it in the changes of [522](../decisions/522-keeping-and-leaving-a-source.md), before their release.

**How it showed.** The source sent 100 kB/s, with a reset every 4 s. After 45 s the node had not asked its fast peer for anything.

**Cause.** Each attempt started its own measurement of the rate, so no window of 5 s ended, while each stored byte renewed the wait for the source.

**Fix.** One measurement covers all attempts with a source. The delay after a broken connection and the request for the inventory count as waits for that source. See [523](../decisions/523-judging-a-source-by-its-progress.md).

**Test.** The case is ready after about 6 s. `TestCopyLeavesASlowSourceWithConnectionResets` has a mutation.

**Cost and limits.** The later delays of an outage do not count, so a source that restarts keeps the wait that its downloads are worth.
