# 195. A store with old tables is compared with its snapshot files once

**Problem.** [187](187-verifying-stores-without-hashes.md) left two wrong answers after a swap of two table names in a store from before release 0.2.0. Both are now reproduced.

| Gap | Reproduction |
|---|---|
| The swap changes only rows outside the state digest | A workload that deletes keys in each flush and overwrites all values at the end. With 9 of 600 seeds, a swap passed every check and changed the state hash. `store/TestNoSwapOfUnhashedTablesServesAnOldDelete` has three of them |
| Release 0.2.0 has hashed the swapped tables | The two seeds of 187, with the hash trees removed and the manifest hashed without a verification: `store/TestNoSwapThatRelease020HasHashedServesAnOldValue` |

**Decision.** The pass of 187 also runs if a table has no hash tree and no list of hashes is intact. Release 0.2.0 writes no list, and this release writes one only after the pass, so no new marker is needed.
A store that 0.2.0 wrote at cluster version 2 has a tree in every table, and pays nothing. The pass then always hashes the snapshot files too. It prefers the deltas alone, which name their own order, and then the oldest base,
because a base that was linked after the swap has it too. The first start of such a store reads twice as much as before.

**Which side is wrong.** If both have the right digest and still differ, the swap may be in the base. Ordinary damage would then replace an intact store by that base.
The node therefore moves its bases aside, so a rebuild uses only the deltas or a peer. Asking the voters would save a copy, but needs a second kind of marker and review for a case that nobody has met.
Snapshot files that are unusable or have a wrong digest do not fail a store with the right digest: one damaged delta would otherwise stop the only voter of a cluster.

**What no start can find.** Two cases remain, and docs/reference/guarantees.md states them. The scrub and the voters' comparison of state hashes find both.

- The swap changed only rows outside the digest, and every retained base was linked after it. Take a second history without a swap, in which the committed entries had the outcomes, terms and deletes that the swapped tables show.
  Tables, bases and deltas are then valid for both, since no earlier release stored anything that covers those rows. Only another replica or a replay of the ledger can tell them apart.
- Release 0.2.0 has hashed the swap and compacted every older table. Each remaining table is then one that 0.2.0 wrote and hashed from the rows it read, exactly as in a store of its own.
  Only a read of all rows tells them apart, which would cost every upgrade from 0.2.0 a full pass before the node serves.
