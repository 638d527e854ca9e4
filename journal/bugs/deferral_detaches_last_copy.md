# A catch-up could take the last copy of a chunk out of use

Found by a second reader of the fix for `lost_chunk_blocks_replacement`, and reproduced in a package test.

**How it showed.** A node that was behind had the last copy of one chunk, and no peer supplied a later one for a while. The node deferred both, and its deferred copy never ended.

**Cause.** A deferral moves the node's own chunks to `ledger.detached`. The bytes were never deleted, but nothing read them again, so the chunk was neither archived nor repaired on the peers.

**Fix.** If no peer supplies a deferred chunk, the node authenticates and copies back its detached one.

**Rejected.** A count of holders before the deferral would block the node again at a chunk that is lost everywhere.

**Test.** `catchup/TestDeferredCopyUsesTheDetachedChunkThatNoPeerHas`, and its mutation.

**Cost.** None. Chunks are copied newest first, so those before a permanent loss stay detached.
