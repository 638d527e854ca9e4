# 187. A store without hashes is verified once

**Problem.** A store from before release 0.2.0 has no hash of its tables. A swap of two similar tables could pass the [heuristic checks](../bugs/swapped_tables_across_tiers_are_served.md), and was then hashed and served.
That was known only from the code. Two workloads showed no wrong value under any swap: the model history, and one that overwrites every key in each flush.
A third, whose deltas share their first and last key, returned an old value with 2 of 300 seeds, each for one pair of tables. `store/TestNoSwapOfUnhashedTablesServesAnOldValue` has both seeds.

**Decision.** `engine.Open` passes the rows of a manifest without a hash to the store, which recomputes the state digest and the key count. Only then does the engine write the hash, before any compaction.
The missing hash is the only marker, so a crash repeats the pass, and a store with a hash pays nothing. A shutdown ends the pass through its throttle. The pass has no cursor, since it runs once and at full speed.
On a full disk the store opens without storing the hash. A rebuild skips the pass, because its callers verify the base, and the staging directory has no accepted digest offsets.

**What a mismatch means.**

| Option | Verdict |
|---|---|
| Always ordinary damage | After a wrong read on an earlier leader, the intact rows of every replica differ from the digest. No node would open, and none would be a source |
| Always a digest mismatch, which the voters judge | They compare the rows of their snapshot files, which a swap in `store/` leaves intact, so they would confirm the swapped store. The only voter could not rebuild either |
| **Compare with the snapshot files** | Chosen. If they hold other rows or are unusable, it is ordinary damage. If they hold the same rows, the node records a digest mismatch, opens, and serves nothing until a majority shares it |

A local rebuild verifies the digest of its base, and each delta names its own index and its predecessor, so it uses no swapped file.

**What stayed.** The heuristic checks are not subsumed. The digest omits request rows, terms and tombstones, and an old metadata row agrees with the old keys.
A swap that changes only those rows and passes the heuristics remains possible by the code; no test shows one. Comparing the state hash with that of the snapshot files at every first start would find it, but reads twice as much, and cannot tell which side is wrong.
A swap that release 0.2.0 has already hashed is not verified at the start either; the scrub finds it.

Both gaps were reproduced and closed in [195](195-comparing-old-stores-with-snapshots.md).

**Seen in the code.** The second option's flaw also applies to a digest mismatch that the scrub finds in tables whose snapshot files are intact: `isMismatchShared` compares the snapshot files. It was [reproduced and fixed](../bugs/voters_confirm_altered_tables.md) afterwards.
