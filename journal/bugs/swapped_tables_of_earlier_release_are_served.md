# Swapped tables of an earlier release were served

Case: `swapped_tables_of_earlier_release_are_served`. Found by a model tester.

**How it showed.** Two tables that 0.2.0-dev had written exchanged their names while the node was stopped. After the upgrade, a read returned an overwritten value until the first verification of the state.

**Cause.** That release's `MANIFEST` has no hash of the tables, and nothing else bound a table to its name. Pebble's manifest at cluster version 1 has none either.

**Fix.** If there is no hash, `engine.Open` checks three properties of every intact store. Each file covers the key range that is listed for it. The tables of a run hold at most the run's recorded bytes of rows, which Pebble does not record.
Within a tier, the log index in the metadata row never rises from a newer run to an older one, which orders deltas of equal size and key range. A violation is ordinary damage. A failed read only skips the check of that table.

**Tests.** The case, `engine/TestSwappedTablesWithoutHashAreDamage` and `engine/TestIntactTablesWithoutHashOpenAfterEveryIngest`. Mutations: `local-fault/unhashed-table-*`.

**Cost.** Such a start reads the top index and the first block of each table, and looks up its metadata row. It was not measured on a large store. At cluster version 2 that ends with the first flush or compaction.

**Limit.** The checks are not a hash. Two files pass if each covers the other's listed keys, both fit the other's run, and the log indexes stay in order within each tier and [across tiers](swapped_tables_across_tiers_are_served.md). Only the verification of the state finds that swap.

**How it ended.** These checks and their tests are now in package [`migrate`](../decisions/163-migration-of-old-stores.md). The case removes the hashes from a current store instead of running 0.2.0-dev.
