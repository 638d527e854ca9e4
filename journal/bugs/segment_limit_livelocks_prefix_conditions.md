# Transactions with prefix conditions in many segments never commit

Case: `segment_limit_livelocks_prefix_conditions`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** cluster stall

**Trigger:** plain use. Keys begin with the container, as in `MSCU1234566/hold/`. Twelve clients each send one transaction that moves 500 containers, with one prefix condition for each.

**Promise:** CORE-15, PREFIX-2 and OPS-2 (no starved bulk writes, no elections), docs/internals/admission.md.

**Observed:** 2 of 2 runs failed; an empty store passes. With only 20,000 keys and no other load, every attempt got 504 for 60 s. The leader used 2 to 4 cores, and was replaced two or three times by nodes that did the same. The control (`hold/MSCU1234566/`) commits within a second. Beside 5,000 small conditional writes a second, one such transaction starved until that load ended.

**Cause:** internal/replication/sequencer/prefixes.go:97 discards the whole index when over 4,096 segments have been read ahead. A request needs all its prefixes at once, and waiting requests take turns, so each has only part of them at every reset. Line 152 reads a page for each new segment, and each page passes all memtables (internal/storage/liverows/scan_keys.go, `filterMemtables`).

**Elsewhere:** the byte limit on the same line (`prefix_index_reset_livelocks_ruled_writes`). Rules whose ID precedes the first slash, such as `hold-{id}/open/`.

**Fix:** Each missed prefix now has a window that lasts until its request is evaluated, apart from the cache, and all missing prefixes of a submission load together. A segment is read ahead only from its eighth miss. [Entry 375](../decisions/375-progress-of-prefix-checks.md) has the options, the figures and the cost.

**Test:** `sequencer/TestEachPrefixOfAWaitingRequestIsLoadedOnce`, with the mutation `prefix/progress-is-only-cached`, and `TestPrefixConditionsMatchSerialExecution` with small limits.
