# A withdrawn accept_loss_through left the deletion index short

Case: `accepted_loss_discards_deletion_index`. Found by a model tester.

**How it showed.** After the setting was removed, a key's history lacked its writes before an expired delete, and blamed the ledger.

**Cause.** The index restarted when its first version had to rise, and never when it could fall.

**Fix.** It restarts whenever its first version differs from the first available one. That also repairs an index that an earlier build shortened.

**Test.** `deletionindex/TestIndexIsRebuiltOnceAnAcceptedLossIsWithdrawn`. Mutation: `last-copy/keep-a-withdrawn-loss`.

**Cost.** The index is rebuilt from the ledger, and lookups get 503 meanwhile. If the records are really lost, the setting must stay.
