# A short retention policy keeps a large transaction under rules from committing

Case: `short_retention_starves_large_ruled_transaction`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** plain use, at a large size. `hold/` has a million keys, and six rules protect `container/{id}`. `lease/` has a policy of 5 s, and its writers use conditions on a prefix. One transaction puts 1,000 containers that have no hold.

**Promise:** CORE-15 (docs/reference/guarantees.md#fault-model); the costs in docs/reference/api.md#conditions-on-a-prefix.

**Observed:** the transaction got 504 after 10 s, as did most retries, while a put of one container took 20 ms. 3 of 3 runs failed. The control without the policy commits in about a second. With one rule and 1.5 million holds, such transactions took up to 6 s instead of 0.1 s.

**Cause:** internal/replication/sequencer/retention.go:48-50 discards the whole index of prefixes at each cut of a prefix that has keys in it, here four times a second. That includes the unrelated ranges of `hold/`. `findUnknownPrefix` (prefixes.go:109-126) needs all of a request's prefixes in the index at once, and loads them one at a time, so a request whose loads outlast the gap between two cuts keeps starting again.

**Elsewhere:** delete by prefix under a rule, with 500 keys per transaction. `limitMemory` (prefixes.go:96-100) discards the index in the same way. A common first segment, as in `port/hold/` and `port/event/`, brings expiring keys into the index without any condition on them.

**Fix:** The cache keeps the version of each key and compares it with the cuts at each lookup, so a cut discards nothing and blocks no load. Each missed prefix now has a window that lasts until its request is evaluated, apart from the cache, and all missing prefixes of a submission load together. [Entry 375](../decisions/375-progress-of-prefix-checks.md) has the options, the figures and the cost.

**Test:** `sequencer/TestEachPrefixOfAWaitingRequestIsLoadedOnce`, with the mutation `prefix/progress-is-only-cached`, and `TestPrefixConditionsMatchSerialExecution` with small limits.
