# Without an archive, a chunk that every node had lost blocked a new node

Case: `lost_chunk_blocks_learner_without_archive`. A model developer reproduced what [the earlier fix](lost_chunk_blocks_replacement.md) had left.

**How it showed.** The learner repeated a copy of frames across the lost chunk, so no node could be added or replaced.

**Cause.** A learner without an archive copies the ledger as one sequence of frames, which cannot have a gap.

**Fix.** If no peer supplies the frames, a node with a new store appends the next chunk file that a peer has, and resumes. The skipped versions become missing files, with the same alarm and repair as on the peers.
It skips nothing while a peer has been silent for less than 30 s, runs an earlier release, or has pruned the version.
That rule [lost data](transient_read_error_makes_replacement_skip_chunks.md), and was replaced.

**Failed attempt.** The first version copied only chunks that a peer could authenticate. A lost chunk prevents that for some blocks of its neighbours, so the new node returned 32 of 40 histories, and its peers 38.
It now also copies a well-formed file that no peer can authenticate as a whole. Each read authenticates its own block.

**Rejected.** Deferring the old chunks, as with an archive: the promotion of a learner can remove a holder.

**Tests.** `catchup/TestNewReplicaWithoutAnArchiveSkipsTheChunksThatNoPeerHas`, `catchup/TestChunkIsNotSkippedWhileASilentPeerIsAwaited`, and the mutations `stored-ledger/lost-chunk-not-skipped` and `stored-ledger/chunk-of-silent-peer-skipped`.

**Cost.** One new optional field in the answer of `/catchup/v1/holding`. A voter that still has a store does not skip, because the root at its flush point may need the lost chunk. If its ledger ends before that chunk, it must be wiped.
