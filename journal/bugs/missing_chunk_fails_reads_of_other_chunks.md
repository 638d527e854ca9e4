# One lost archived chunk made intact chunks unreadable

Case: `missing_chunk_fails_reads_of_other_chunks`. Found by a model tester.

**How it showed.** After the loss of the chunk with version 1024, every earlier value got 503.

**Cause.** A chunk is authenticated through later headers, and each path from below a power of two crosses the chunk that holds it. The hashes that connect the earlier records exist nowhere else.

**Fix.** If the path meets a damaged archived chunk, the node reads the chunk before it whole, and accepts its tree if a majority of the voters has attested its SHA-256. That is the trust of a checkpoint. It is off while the location holds another history.

**Failed attempts and limits.** A receipt for those records stays impossible, because its proof needs the lost hashes. Chunks from before a restore are not covered, because the verifier exposes no ancestor's voters. Neither is a chunk that fewer than a majority has attested, or [one that the node has not pruned itself](rebuilt_node_refuses_reads_before_lost_chunk.md).

**Test.** `archive/TestChunksBeforeALostOneAreReadOnAMajorityOfAttestations`. Mutations: `last-copy/no-attested-tree`, `last-copy/trust-one-attestation`.

**Cost.** One read of a whole chunk for each such boundary, which is then cached.
