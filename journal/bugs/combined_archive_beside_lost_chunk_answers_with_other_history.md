# A node answered from another history before a lost archived chunk

Case: `combined_archive_beside_lost_chunk_answers_with_other_history`. A model developer found it during [a related fix](combined_archive_answers_with_other_history.md).

**How it showed.** The archive lacked the chunk with version 256, and its earlier objects came from a second deployment of one `init`. A history had status 200 and that deployment's value.

**Cause.** The hashes that connect those records were only in the lost chunk, so the node relied on attestations, and both deployments have the same keys.

**Fix.** A node appends the root after each chunk that it prunes to `ledger.pruned-roots-v1`, and accepts an attested chunk only if it ends with such a root. A failed write does not stop the pruning. Earlier releases ignore the file.

**Test.** `archive/TestAttestationsOfAnotherHistoryBeforeALostChunkAuthenticateNothing`. Mutation: `last-copy/trust-an-unknown-root`.
The check also covers the inputs of `trust-a-combined-location` and `trust-an-exchanged-location`, so those mutations now disable it too.

**Cost.** 32 bytes for each pruned chunk, and one sync for each pruning. A node without the root [refuses the read](rebuilt_node_refuses_reads_before_lost_chunk.md).
