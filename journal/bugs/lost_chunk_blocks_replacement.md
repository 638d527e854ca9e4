# A chunk that was lost everywhere blocked a new node

Case: `lost_chunk_blocks_replacement`. Found by a model tester.

**How it showed.** The new node repeated a copy of frames across the chunk, although `accept_loss_through` covered it.

**Cause.** Peers that had not yet inspected the archive offered no later start. Once the node had copied some frames, it never deferred again. A deferred copy could not have passed the chunk either, because it ends only after a read of every archived chunk.

**Fix.** If no peer supplies its next version, a node with an archive defers the old chunks. Within `accept_loss_through`, a deferred copy that fails ends once the archive has supplied every chunk that a member shows intact.

**Rejected.** The first attempt deferred only to the peer's oldest base, which a young cluster lacks.

**Test.** `catchup/TestReceiverWithAnArchiveDefersAChunkThatNoPeerHas`, `catchup/TestAcceptedLossRequiresTheArchivedCopyOfEveryHeldChunk`, and the mutations `stored-ledger/lost-chunk-not-deferred` and `stored-ledger/loss-not-accepted`.

**Cost.** A node whose peers all fail a copy for another reason may detach its chunks and copy them again. A learner without an archive still cannot pass a lost chunk.
