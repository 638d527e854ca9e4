# Frequent restarts prevented pruning

Case: `tests/cases/09-disks/restarts_prevent_pruning.py`. A model tester found it on commit 1ef112a.

**Symptom.** Nodes that restarted within their wait for another member's prune check pruned nothing.

**Cause.** That wait started again in each process.

**Fix.** The fix of [the shared prune check](shared_prune_check_discards_all_copies.md) removed the wait: each member reads a chunk itself.

**Limit.** The takeover timers of the attester, the snapshotter and the deletion index still start again in each process. No failure of those was reproduced.

**Tests.** `archive/TestEachMemberReadsAChunkBeforeItPrunesIt`, and the case.

**Cost.** See that fix.
