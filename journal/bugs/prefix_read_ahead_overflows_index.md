# Prefix conditions on two large segments make the leader reload its index without end

Case: `prefix_read_ahead_overflows_index`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** plain use, in the documented layout. `hold/` and `event/` each have 600,000 keys of 40 bytes, and handoffs have conditions such as `hold/C123/` on either.

**Promise:** CORE-15, PREFIX-2; docs/reference/api.md#conditions-on-a-prefix, "one short scan for each new prefix".

**Observed:** a transaction with 999 such conditions got 504 in both attempts of 15 s, in 2 of 2 runs; one with 300 timed out too. The handoffs ran at 3,300 to 3,600 a second. The control, whose prefixes have no `/` and so each cost a scan, passed 3 of 3: about 1 s, beside 12,000 to 16,000 a second. With one segment the handoffs reached over 50,000. In one pair of runs, plain writes waited 11 ms instead of 2.6 ms (median). The host was busy.

**Cause:** internal/replication/sequencer/prefixes.go:152 reads ahead up to 512K keys per segment, regardless of `maxIndexBytes` (64 MiB). Two segments exceed that, so line 97 discards the index and the read-ahead counts, and the cycle repeats. The loop inserts each page of 16,384 keys. A request needs all its prefixes at once (line 109).

**Elsewhere:** one segment of 400,000 keys of 200 bytes showed the same extra CPU time. Each reset also drops the rules' ranges. prefix_index_reset_starves_transactions reaches line 97 by the segment count.

**Fix:** Each missed prefix now has a window that lasts until its request is evaluated, apart from the cache, and all missing prefixes of a submission load together. Read-ahead has one budget over all segments, and a segment evicts another only after as many misses as that has keys. [Entry 375](../decisions/375-progress-of-prefix-checks.md) has the options, the figures and the cost.

**Test:** `sequencer/TestEachPrefixOfAWaitingRequestIsLoadedOnce`, with the mutation `prefix/progress-is-only-cached`, and `TestPrefixConditionsMatchSerialExecution` with small limits. `keyrange/TestReadAheadIsProportionalToMisses`, with the mutation `prefix/read-ahead-evicts-freely`.
