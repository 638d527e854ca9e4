# A restored ledger reported records as missing that it had

Case: `history_is_incomplete_after_restore_with_history`. A lead from a model tester's runs, reproduced by a model developer.

**How it showed.** A ledger without its earlier records was restored again with `--history`. For some seconds, histories ended with 410 or `incomplete`, "the ledger lacks those records". No client retries that answer.

**Cause.** The manifest of the deletion index is a key, so the new ledger starts with its parent's. `FindDelete` took the manifest's `FirstVersion` for the start of the available records. The maintainer replaces the manifest only once the node is current and the archive holds the ledger. The same interval followed the withdrawal of `accept_loss_through`.

**Fix.** If the node has records before `FirstVersion`, a lookup that finds nothing fails as during any rebuild of the index: the page ends with `has_more`, and the next one gets 503.

**Test.** `deletionindex/TestManifestThatStartsAfterAvailableRecordsReportsNoLoss`, and the mutation `last-copy/stale-manifest-reports-a-loss`.

**Cost.** While only some nodes have `accept_loss_through`, the others can answer such a lookup with 503 in place of 410.
