# Without an archive, a chunk that every node has lost stops a new node while its peers run release 0.2.0 (open)

Case: `lost_chunk_blocks_learner_beside_previous_release`. A model developer wrote it for a known limit of [decision 300](../decisions/300-lost-chunks.md).

**Trigger.** Three nodes of release 0.2.0 without an archive. One old chunk is gone from every node. A learner of the current release is added.

**How it shows.** The learner reported `cannot skip the chunk`, with status 404 from each peer, and never became ready. After an upgrade of the peers it did.

**Cause.** Release 0.2.0 lacks the request with which a node learns where the ledger continues.

**Fix.** None is built.
