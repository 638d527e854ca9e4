# A damaged object of a skipped chunk superseded its increments

Case: `damaged_object_of_skipped_chunk_supersedes_increments`. Found by a model developer in a review of [the fix that keeps those increments](accepted_loss_deletes_increments_with_last_copy.md).

**How it showed.** A record was damaged in the node's chunk and in the chunk's object. After `accept_loss_through`, the increment with its last intact copy was deleted.

**Cause.** A listed name counted as an archived chunk, although a node does not read the object of a chunk that it skips.

**Fix.** Within the setting, a node deletes an increment only after it has read the chunk's object and compared it with an attestation.

**Test.** `archive/TestIncrementsOfASkippedChunkStayUntilAnIntactObjectHoldsThem`, and the mutation `archive-gap/damaged-chunk-supersedes-increments`.

**Cost.** One more read of such a chunk. A damaged one that has an attestation is read again whenever a chunk is archived, until an operator moves its increments away.
