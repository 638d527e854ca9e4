# A node waited for a peer's copy of a chunk that every node had pruned

Cases: `unreadable_inode_of_pruned_chunk_prevents_start`, found by a model tester, and its sibling `unreadable_inode_of_archived_chunk_is_not_repaired`, found by a model developer.

**How it showed.** The pruner could not delete a chunk whose inode failed with `EIO`. After a restart, the node never became ready, and logged "no peer has verified a copy of chunk" every 4 s.
A node that still retained a chunk that its peers had pruned logged the same, and never repaired it.

**Cause.** `checkChunkCopies` accepted only a peer's local file.

**Fix.** A chunk in `ledger/` before the node's own prune marker needs neither a copy nor a peer, unless chunks are deferred. For any other chunk, an archived copy that matches a voter's attestation counts too.

**Rejected.** A peer's report that it has pruned the chunk, since the archive may have lost the object afterwards.

**Test.** `node/TestUnreadableInodeOfAPrunedChunkNeedsNoCopy`, `archive/TestOnlyAnIntactArchivedChunkIsVerified`, their mutations, and both cases.

**Cost.** An attempt reads the archived chunk if no peer verifies it.
