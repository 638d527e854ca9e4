# With two large rule segments, ruled transactions never commit

Case: `prefix_index_reset_livelocks_ruled_writes`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** cluster stall

**Trigger:** plain use. Two rules, with 600,000 keys under each required segment. Eight clients each send one transaction of 1,000 ruled puts.

**Promise:** CORE-15 and OPS-2 ("bulk writes are not starved", no elections), docs/internals/admission.md. docs/reference/api.md promises one short scan per new prefix.

**Observed:** 2 of 2 runs failed. Every attempt got 504 for 60 s on an idle cluster, with three needless elections. The control (400,000 keys each) commits in 1 s. With the same state, 10,000 small handoffs a second fell to 2,800, and unruled writes waited up to 2.9 s. With 32 rules of 40,000 keys, even single-key writes timed out.

**Cause:** internal/replication/sequencer/prefixes.go:97 discards the whole index above 64 MiB, including the ranges of waiting requests, which need all their prefixes at once. Line 152 reads ahead 524,288 keys per segment, so two segments always exceed that limit. The reset also clears `segments`, which restarts the read-ahead. The profile has 38% in `completeRangeLoad` and 37% in `ScanKeys`.

**Elsewhere:** the limit of 4,096 segments on the same line, and `applyCut` in retention.go, which also discards everything. One segment with keys of 100 bytes is reloaded continuously too.

**Fix:** Each missed prefix now has a window that lasts until its request is evaluated, apart from the cache, and all missing prefixes of a submission load together. Read-ahead has one budget over all segments, and a segment evicts another only after as many misses as that has keys. [Entry 375](../decisions/375-progress-of-prefix-checks.md) has the options, the figures and the cost.

**Test:** `sequencer/TestEachPrefixOfAWaitingRequestIsLoadedOnce`, with the mutation `prefix/progress-is-only-cached`, and `TestPrefixConditionsMatchSerialExecution` with small limits.
