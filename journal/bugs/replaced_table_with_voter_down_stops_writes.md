# A replaced table stops writes while a voter is down

Case: `replaced_table_with_voter_down_stops_writes`. A model developer found it, as what remains after [the fix for two swapped tables](swapped_tables_with_voter_down_stop_writes.md).

**How it shows.** A table of one node is replaced by a copy of another, and another of the three voters is down. No write commits in 45 s.

**Cause.** The `MANIFEST` has one hash for all tables. Without the original table, the node cannot show that the other tables are unchanged, so it treats the mismatch as [a forgery](detected_forgery_is_served_after_repair.md).
By reading, the same holds for a rotation of three names, for two swaps, and for a swap under a `MANIFEST` whose hash omits the hash trees.

**Why it is open.** Accepting an unexplained mismatch would serve a forged value again. A hash for each table would identify the replaced one, but changes the format of the `MANIFEST`. That has not been tried.

**How it ended.** With a [hash for each delta](../decisions/164-table-hashes.md), the mismatch is ordinary damage, and the node rebuilds from its matching deltas. The case passes.
