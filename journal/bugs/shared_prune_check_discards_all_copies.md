# Nodes pruned on one member's earlier read

Case: `shared_prune_check_discards_all_copies`. Found by a model tester.

**How it showed.** A node deleted the last intact copy of a chunk that was damaged after another member's read.

**Cause.** A marker under `prune-checks/` stood for the read for five minutes.

**Fix.** The markers are gone. Each node reads the object just before it deletes its copy.

**Test.** `archive/TestEachMemberReadsAChunkBeforeItPrunesIt`, which replaces the test of the markers. Mutation: `last-copy/prune-without-a-read`.

**Cost.** Each node reads and decompresses each chunk once, where one node did. The CPU time was not measured.
