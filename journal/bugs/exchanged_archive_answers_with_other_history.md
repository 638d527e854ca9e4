# A node answered with records of another history from an exchanged archive

Case: `exchanged_archive_answers_with_other_history`. A model developer found it during [another fix](exchanged_archive_supplies_chunk_of_other_history.md).

**How it showed.** A history had status 200 and the value that an earlier deployment had written.

**Cause.** The other history's chunks count as damage. `findAttestedTree` then [accepts an earlier chunk on a majority of attestations](missing_chunk_fails_reads_of_other_chunks.md), which the same keys have signed. Only the next periodic check of the location disabled that.

**Fix.** Before and after it reads those attestations, the node requires that the location shows a root that it knows from its own files, and none that differs.

**Test.** `archive/TestAttestationsOfAnExchangedLocationAuthenticateNothing`, with a shorter, an equal and a longer history. Mutation: `last-copy/trust-an-exchanged-location`.

**Cost.** Two checks of the location for each such read. If the archive has lost the last pruned chunk, and has no later chunk or snapshot yet, the records that depend on it get 503.

**Limit.** A location that [combines two histories](combined_archive_answers_with_other_history.md) passes this check.
