# A deferred copy stops at a chunk that every node has lost (open)

Case: `lost_chunk_stops_deferred_copy`. A model developer found it while testing [the fix for learners](bug-lost_chunk_blocks_learner_without_archive.md).

**How it showed.** A wiped voter without an archive became ready, but had 53 of its peers' 65 chunks and kept the alarm of its copy.

**Cause.** The deferred copy runs newest first, and authenticates each chunk with the later ones, so it cannot pass a gap.

**Failed attempt.** Each peer reported whether a chunk of its own waited for a repair. If all did, the node deferred nothing and copied the ledger as a learner does. The case passed, but
`tests/TestRebuiltNodeIsNotReadyWhileAnOldChunkHasTooFewCopies`, which requires a deferral in that state, failed. The node would also vote only after the whole copy, and still stop at a loss that is found later. It was not landed.

**What is left to try.** Let `PrependChunk` install the file before a gap, as `AppendSealedChunk` does after one.

**Extent.** The next two wiped nodes found no majority of holders, and copied all 65 chunks, so nothing more was lost.
