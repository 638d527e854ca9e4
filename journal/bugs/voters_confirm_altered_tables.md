# The voters confirmed a store whose tables were altered

**Found by** reading the code ([187](../decisions/187-verifying-stores-without-hashes.md)). Release 0.2.0 has the same logic.

**How it showed.** A row in a table differed from the state digest, with valid hashes, while the snapshot files were intact. The scrub found it and the node stopped serving.
It then compared its state with the voters', who agreed, and it served the altered value again without a rebuild.

**Cause.** That comparison exists for a committed record with a wrong previous write, after which every replica's rows differ from the digest. It hashes the snapshot files, and not the tables.

**First fix.** Agreement excused the mismatch only if the store had accepted some offset from the digest. A store that already had an accepted offset, and whose tables differed by another, was still excused.

**Fix.** After the voters have agreed, the node hashes its tables at the same flush point. It serves only if they have the confirmed state hash, and otherwise it rebuilds.
This costs one more pass over the store, and only after a digest mismatch that a majority may share.

**Rejected.** The damage marker could hold the offset that the scrub found. But a marker of release 0.2.0 has none, and a later mismatch of the snapshot files replaces the marker, so both would need a rule of their own.

**Tests.** `tests/TestDigestMismatchOnlyInTheTablesIsRebuilt`, with the mutation `integrity/agreement-excuses-altered-tables`, and `tests/TestAcceptedDigestOffsetExcusesNoAlteredTable`, which failed after the first fix.
