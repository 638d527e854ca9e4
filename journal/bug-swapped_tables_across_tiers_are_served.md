# Swapped tables of different tiers are served (open)

Case: `swapped_tables_across_tiers_are_served`. It was known as a limit of [the checks of tables without a hash](bug-swapped_tables_of_earlier_release_are_served.md), and a model developer reproduced it.

**How it shows.** A compacted table and the next delta, which 0.2.0-dev had written, exchanged their names while the node was stopped. After the upgrade, a read returned an overwritten value with status 200.
The swap is detected unless both tables start at the same key. In the case, the delta deletes the request table's page that is the first row of the compacted table. Cluster version 1 was not tried.

**Cause.** That release's `MANIFEST` has no hash of the tables. The size of the bottom run is not checked, and log indexes are compared only within a tier.

**Fix.** None was attempted, because the case was written just before the release.
