# The voters confirmed a store whose tables were altered

**Found by** reading the code ([187](187-verifying-stores-without-hashes.md)). Release 0.2.0 has the same logic.

**How it showed.** A row in a table differed from the state digest, with valid hashes, while the snapshot files were intact. The scrub found it and the node stopped serving.
It then compared its state with the voters', who agreed, and it served the altered value again without a rebuild.

**Cause.** That comparison exists for a committed record with a wrong previous write, after which every replica's rows differ from the digest. It hashes the snapshot files, and not the tables.

**Fix.** Agreement excuses the mismatch only if the store has accepted an offset from the digest, which the comparison does when the snapshot files have one. Otherwise the node rebuilds.

**Limit.** A store that already has an accepted offset, and whose tables differ by another, is still excused. That needs both faults, and is known only from the code. The marker would have to hold the offset that the scrub found.

**Test.** `tests/TestDigestMismatchOnlyInTheTablesIsRebuilt`, with the mutation `integrity/agreement-excuses-altered-tables`.
