# A failed local read let a node prune beside another history

Case: `read_error_prunes_beside_other_history`. A model tester found it while checking [an earlier fix](chunk_of_other_history_releases_damaged_last_copy.md).

**How it showed.** An archived chunk and its attestation were replaced by those of another run of the same configuration, and reads of the local chunk failed with EIO. The only voter deleted the only copy without an alarm, and a read of a confirmed write got 503.

**Cause.** After any error of the local read, including damage, the pruner trusted the node's own attestation. The same key signs both histories.

**Fix.** After such an error the pruner authenticates the archived object against the node's Merkle tree, as the scrubber does.

**Tests.** The case and `archive/TestDamagedChunkIsPrunedOnlyIfItsArchivedCopyIsAuthentic`. Mutation: `last-copy/prune-an-unreadable-chunk-on-an-attestation`.

**Cost and limits.** The authentication may need later local chunks. If one of those is damaged or unreadable, pruning waits for its repair, unless `accept_loss_through` covers it.
The pruner still does not log the failed local read if the archived object is authentic.
