# Between distant nodes, short retention policies block every write under a rule

Case: `unrelated_retention_blocks_ruled_writes`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** cluster stall

**Trigger:** plain use. The nodes have a round trip of 300 ms. A rule protects `container/{id}` with `hold/{id}/`. Four other prefixes have a policy of 10 s and steady puts. The leader has not yet loaded `hold/`, as after every election.

**Promise:** CORE-15 (docs/reference/guarantees.md#fault-model): writes continue while a majority is connected. PREFIX-2 (docs/reference/api.md#conditions-on-a-prefix): a new leader loads the keys in about 0.2 s.

**Observed:** a put of one container got 504 three times in 30 s, while all 3,250 other puts committed. 3 of 3 runs failed. The control without policies commits in 0.3 s. In single runs, that put waited 14 s with two policies at 300 ms, 5 s with one at 400 ms, and 2.5 s with sixteen at 80 ms.

**Cause:** internal/replication/sequencer/prefixes.go:143 starts no range load while `hasUnappliedCut` (retention.go:54-60) is true, whatever the cut's prefix. A policy of up to 16 s cuts four times a second. Once a commit takes longer than the gap between cuts, some cut is always unapplied.

**Elsewhere:** conditions on a prefix and delete by prefix under a rule wait in the same queue, as do the other requests of their forwarded message. Slow syncs or an apply backlog should act like the round trip (not run).

**Fix:** The cache keeps the version of each key and compares it with the cuts at each lookup, so a cut discards nothing and blocks no load. [Entry 375](../decisions/375-progress-of-prefix-checks.md) has the options, the figures and the cost.

**Test:** The case. The mutations `cuts/load-before-cut-is-applied` and `prefix/window-keeps-expired-key` check that no expired key counts.
