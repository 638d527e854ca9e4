# Swapped tables of different tiers were served

Case: `swapped_tables_across_tiers_are_served`. It was known as a limit of [the checks of tables without a hash](swapped_tables_of_earlier_release_are_served.md), and a model developer reproduced it.

**How it showed.** A compacted table and the next delta, which 0.2.0-dev had written, exchanged their names while the node was stopped. After the upgrade, a read returned an overwritten value with status 200.
The swap was detected unless both tables started at the same key. In the case, the delta deletes the request table's page that is the first row of the compacted table. Cluster version 1 was not tried.

**Cause.** That release's `MANIFEST` has no hash of the tables. The size of the bottom run is not checked, and log indexes were compared only within a tier.

**Fix.** `engine.Open` also compares the log indexes across tiers and with the bottom run, but only for spans that still contain the key of the metadata row.
For those, the engine's first invariant says that an earlier run holds a newer write, so no intact store fails the check. It uses the rows that the other checks have read, and adds no read.

**Tests.** The case, `engine/TestSwappedTablesOfDifferentTiersWithoutHashAreDamage`, and the mutation `local-fault/unhashed-table-tier-order-ignored`. The new check also finds the swap that tested the comparison within a tier, so that mutation now uses `engine/TestSwappedTablesWithConsumedSequenceKeyAreDamage`.
The new build also opened intact stores that 0.1.0 and 0.2.0-dev had left when killed under load, with up to three tiers, and reported no damage.

**Limit.** The checks are still no hash. Two files of similar key range and size can pass if one has no metadata row, or if they are in different tiers and a compaction has consumed that row from one. This follows from the code, and no case shows it. Only the verification of the state finds such a swap.

**How it ended.** These checks and their tests are now in package [`migrate`](../decisions/163-migration-of-old-stores.md). The case removes the hashes from a current store instead of running 0.2.0-dev.

The limit above was then reproduced, and closed for keys and values by [a verification of the state digest](../decisions/187-verifying-stores-without-hashes.md) before the first hash.
