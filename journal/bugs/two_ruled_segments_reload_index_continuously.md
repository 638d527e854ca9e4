# With two large segments under rules, the leader reloads its index of prefixes continuously

Case: `two_ruled_segments_reload_index_continuously`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** plain use. `hold/` and `claim/` have 450,000 keys of about 41 bytes each, and each has a rule that protects `container/{id}`. A client puts containers.

**Promise:** docs/reference/api.md#conditions-on-a-prefix: with up to about 500,000 keys in a segment, "after the first few requests, no read". docs/reference/rules.md gives a rule the same cost.

**Observed:** after 8 s of puts, each still costs about 9.5 ms of processor time with a p99 wait of 40 ms, against 1.5 ms and 12 ms for a put without a rule. 3 of 3 runs failed. In the control, with 300,000 keys each, both cost about 1 ms. On three nodes with four writers, the p99 was 86 ms against 10 to 12, and the leader used a whole core instead of a quarter (one run each).

**Cause:** internal/replication/sequencer/prefixes.go:20-27 limits the read-ahead by keys per segment, but the index by 64 MiB in all. `limitMemory` (lines 96-100) then discards the index and the counts of the read-ahead, so that starts again, and every request waits for its first four pages (line 157).

**Elsewhere:** one segment whose keys exceed about 90 bytes. Any two segments of over 512,000 keys, such as `event/` and `container/`, under conditions on prefixes.

**Fix:** Read-ahead has one budget over all segments, and a segment evicts another only after as many misses as that has keys. [Entry 375](../decisions/375-progress-of-prefix-checks.md) has the options, the figures and the cost.

**Test:** `keyrange/TestReadAheadIsProportionalToMisses`, with the mutation `prefix/read-ahead-evicts-freely`.
