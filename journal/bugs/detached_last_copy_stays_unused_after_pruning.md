# A detached last copy was never archived

Case: `detached_last_copy_stays_unused_after_pruning`. Found by a model tester.

**How it showed.** The archive lost a chunk that the peers had pruned. A returning node moved its copy to `ledger.detached`, and reads of it got 503 for good.

**Cause.** The inspector filled a gap only from the ledger directory, and the deferred copy ends at the peers' first chunk.

**Fix.** At a gap, the inspector uploads each detached chunk that the archive lacks, if it matches an attestation or the node's Merkle tree.

**Test.** `archive/TestDetachedLastCopyIsArchivedOnlyIfAuthentic`, and the mutation `restore-source/detached-copy-unused`.

**Cost.** While a gap remains, three requests for each later detached chunk at each inspection.
