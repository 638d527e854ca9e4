# A node answers with records of another history from an exchanged archive

Case: `exchanged_archive_answers_with_other_history`. A model developer found it during [another fix](bug-exchanged_archive_supplies_chunk_of_other_history.md). It is open.

**How it showed.** A history had status 200 and the value that an earlier deployment had written. That was one run, and its control passed.

**Cause.** By reading: the other history's chunks count as damage. `findAttestedTree` then [accepts an earlier chunk on a majority of attestations](bug-missing_chunk_fails_reads_of_other_chunks.md), which the same keys have signed. Only the next check of the location disables that.

**Why it is open.** No time was left for an attempt. A fix could compare the location with the local ledger around each such use.
