# A node answers from another history before a lost archived chunk (open)

Case: `combined_archive_beside_lost_chunk_answers_with_other_history`. A model developer found it during [a related fix](bug-combined_archive_answers_with_other_history.md).

**How it showed.** The archive lacked the chunk with version 256, and its earlier objects came from a second deployment of one `init`. A history had status 200 and that deployment's value.

**Cause.** The hashes that connect those records were only in the lost chunk, so the node relies on attestations, and both deployments have the same keys.

**Why it is open.** The related fix finds no contradiction here, and no stored byte gives one. An attestation would have to name its deployment, which is a change of format and covers no existing archive.
Refusing all attestations would again make [one lost object](bug-missing_chunk_fails_reads_of_other_chunks.md) hide all earlier records, whereas this bug also needs two machines that ran as one node.
