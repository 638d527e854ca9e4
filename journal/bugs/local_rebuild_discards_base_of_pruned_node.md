# The local rebuild of a pruned node deleted its base

A model tester found this. The case is `tests/cases/09-disks/local_rebuild_discards_base_of_pruned_node.py`.

**How it showed.** The only voter rebuilt an empty store, which replaced its intact snapshot files, and then waited for a peer for ever.

**Cause.** The first source that the WAL continued was taken, and that was the empty store while the WAL was whole. The replay then needed pruned records.

**Fix.** The source that reaches furthest is taken. If it ends before the pruned version, nothing changes.

**Tests.** The case, and `store/TestLocalRebuildKeepsItsBaseAndStartsAfterThePrunedVersion`.

**Cost.** The deltas are verified once per base.
