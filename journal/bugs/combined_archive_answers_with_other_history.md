# A node answered from an archive that combined two histories

Case: `combined_archive_answers_with_other_history`. A model developer reproduced this limit of [an earlier fix](exchanged_archive_answers_with_other_history.md).

**How it showed.** The oldest objects of the archive came from a second deployment of one `init`. A history had status 200 and that deployment's value.

**Cause.** A chunk that contradicted the Merkle tree counted as lost, so the chunks before it were accepted on their attestations, which the same keys had signed.

**Fix.** Attestations replace the path only through a chunk that is missing or malformed. [A gap between the histories](combined_archive_beside_lost_chunk_answers_with_other_history.md) needed another fix.

**Test.** `archive/TestAttestationsOfACombinedLocationAuthenticateNothing`. Mutation: `trust-a-combined-location`.

**Cost.** One more read of a chunk for each such boundary. The records before a chunk that was altered with valid checksums get 503.
