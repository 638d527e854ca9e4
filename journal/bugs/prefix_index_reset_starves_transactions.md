# A transaction with many prefix conditions never commits beside small ones

Case: `prefix_index_reset_starves_transactions`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** plain use. Keys start with an ID, so prefixes such as `C123/hold/` have distinct first segments. Terminals send handoffs with one such condition, and one transaction has hundreds.

**Promise:** CORE-15, PREFIX-1 (docs/reference/api.md#conditions-on-a-prefix).

**Observed:** with 999 conditions, three attempts of 15 s got 504 while 368,000 handoffs committed; alone it takes 20 ms. The case failed 2 of 2 runs. The control, with `hold/C123/`, passed 2 of 2. Beside 4,600 single requests a second, 300 conditions timed out in 3 of 3 attempts. Six concurrent transactions of 999 also starved each other for 10 s on an idle cluster.

**Cause:** internal/replication/sequencer/prefixes.go:97 discards the whole index at 4,096 segments or 64 MiB. `findUnknownPrefix` (line 109) needs all of a request's prefixes at once, loads them one at a time, and keeps no result. The other requests' loads cause a reset before it finishes.

**Elsewhere:** prefix_read_ahead_overflows_index reaches the same reset by size, in the documented layout. `applyCut` in retention.go resets the index too, and any reset discards the progress of a first check over many deleted keys (neither was run).

**Fix:** Each missed prefix now has a window that lasts until its request is evaluated, apart from the cache, and all missing prefixes of a submission load together. [Entry 375](../decisions/375-progress-of-prefix-checks.md) has the options, the figures and the cost.

**Test:** `sequencer/TestEachPrefixOfAWaitingRequestIsLoadedOnce`, with the mutation `prefix/progress-is-only-cached`, and `TestPrefixConditionsMatchSerialExecution` with small limits.
