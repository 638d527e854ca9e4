# A deferred copy stopped at a chunk that every node had lost

Case: `lost_chunk_stops_deferred_copy`. A model developer found it while testing [the fix for learners](lost_chunk_blocks_learner_without_archive.md).

**How it showed.** A wiped voter without an archive became ready, but had 53 of its peers' 65 chunks and kept the alarm of its copy.

**Cause.** The deferred copy runs newest first, and authenticates each chunk with the later ones, so it could not pass a gap.

**Failed attempt.** Each peer reported whether a chunk of its own waited for a repair. If all did, the node deferred nothing and copied the ledger as a learner does. The case passed, but
`tests/TestRebuiltNodeIsNotReadyWhileAnOldChunkHasTooFewCopies`, which requires a deferral in that state, failed. The node would also vote only after the whole copy, and still stop at a loss that is found later. It was not landed.

**Fix.** After a failed copy, the node asks all peers. If each reports a missing file or has deferred the version itself, the node installs the chunk before the gap, and the gap
becomes a run of missing files with the usual alarm and repair. A silent peer or one of an earlier release prevents this, since the end of the copy makes the node ready.
A chunk whose files are all damaged [still stops the copy](chunk_damaged_on_all_nodes_stops_deferred_copy.md).

**Tests.** `catchup/TestDeferredCopySkipsTheChunksThatNoPeerHas`, `catchup/TestDeferredCopySkipsNoChunkThatAPeerMayHave`, and the mutations `deferred-gap-*`.

**Cost.** One optional field in the answer of `/catchup/v1/holding`. A chunk that only a missing file could authenticate is installed after a check of its structure and checksums. Reads still authenticate each block.
