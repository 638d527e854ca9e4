# Rebuilds dropped every local copy of a chunk without a read of the archive

Case: `rebuilds_discard_chunks_without_archive_check`. Found by a model tester.

**How it showed.** After one byte of an archived chunk changed, replacing or wiping the three nodes in turn left no intact copy, with no alarm.

**Cause.** Three rules said who holds a chunk. Pruning trusted a marker, a rebuild trusted a peer's listing or two probes, and a removal trusted the absence of a marker. A rebuilt node recorded whatever its source called archived as pruned.

**Fix.** One rule: a copy may go only after other copies were read and authenticated (`catchup.CopyCheck`).

- A rebuild only defers chunks. The node then copies each one that a peer has, unless it is beyond the retention and the node has authenticated the archived copy against its own tree.
- The node votes and serves at once, and reports ready only after a majority of the members has verified its files (the new route `/catchup/v1/holding`), or the archive was read.
- The node that receives a removal runs the same check. A replaced node that is up stays until its replacement has finished the copy.
- The markers `ledger.incomplete` and `ledger.pruned` both say that chunks are deferred, so the loss of one prunes nothing, and an earlier release still opens the directory.

**Failed attempts and limits.** A check before the replica opens was rejected: the node has no tree yet with which to authenticate the archive, and would not vote while peers read terabytes. The first process test passed without the fix, because its sources had not yet published their archived version; it now waits until a rebuild defers. Beyond 256 MiB, a member relies on its last read of an unchanged file, so damage since that scrub goes unseen.

**Test.** `tests/TestRebuildsKeepTheChunkThatTheArchiveHasLost`, and the seeded `tests/TestChunkCopyModel`, whose seed 4 loses records on commit 1ef112a, and whose seeds 1 to 24 pass. Mutations: `last-copy/skip-*`, `last-copy/prune-by-losing-a-marker`, `last-copy/remove-before-the-replacement-has-copied`.

**Cost.** A rebuilt node with an archive copies up to its `local_retention` in the background, and prunes nothing meanwhile. Readiness waits for the peers' reads. A lagging node copies the records that its source has locally, and no longer skips them. The peer protocol has one new route, and `ledger.pruned` a suffix that earlier releases ignore.
