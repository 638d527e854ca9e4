# A node with a damaged store and a full disk did not prune

A model reported this as a lead, without a script.

**Cause.** Pruning without a replica was skipped while a rebuild was due, and needed the newest delta.

**Fix.** It runs in that state too, from the newest intact delta.

**Test.** `store/TestStoreWithADamagedDeltaIsPrunedAndRebuiltLocally` covers the damaged delta. No test runs such a node on a full disk.
