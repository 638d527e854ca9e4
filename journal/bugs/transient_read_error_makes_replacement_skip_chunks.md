# A new node skipped chunks that existed, and their only holder was removed

Cases: `transient_read_error_makes_replacement_skip_chunks`, `connection_reset_makes_replacement_skip_chunk`, `replacement_drops_intact_records_of_damaged_chunk`
and `wipes_over_lossy_links_lose_intact_chunks`. A model tester found them. No release had the bug.

**How it showed.** After 5 s of read errors, one broken connection or one inverted byte, a replacement lacked chunks, and the replaced node told the operator to delete its data.

**Cause.** [The skipping of lost chunks](lost_chunk_blocks_learner_without_archive.md) took a failed transfer, or 30 s of silence, as proof that a peer had no file.

**Fix.** `findFileHolders` is the only rule, for this copy and the deferred one. It skips only versions for which every peer reports a missing file or an unfinished deferred copy, and which no peer has detached. Any error ends the attempt.

**Tests.** `catchup/TestNewReplicaSkipsNoDamagedChunk`, `catchup/TestOnlyVersionsThatEveryPeerReportsAbsentAreSkipped`, and the mutations `damaged-chunk-skipped` and `chunk-skipped-without-every-statement`.
`TestChunkIsNotSkippedWhileASilentPeerIsAwaited` expected a skip after 30 s of silence. It now expects one after the silent peer's removal.

**Cost.** Beside a lost chunk, a learner waits for each silent member, also for the one that it replaces and for another learner whose replica is closed. It also waits at a chunk of which only damaged files remain.
