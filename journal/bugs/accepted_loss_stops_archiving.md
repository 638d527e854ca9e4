# A chunk that was lost before it was archived stopped the archive

Case: `accepted_loss_stops_archiving`. Found by a model tester.

**How it showed.** With `accept_loss_through` beyond the chunk, `restorable_version` stayed at 122 of 3,244.

**Cause.** The uploader, the attester and the pruner work in order, and each repeated the unreadable chunk. Only the checks of the archive read the setting.

**Fix.** Within the setting, all three skip a chunk that local damage makes unreadable. That includes an intact chunk whose authentication needs the lost one.
The pruner moves such a file to `ledger.detached`. A peer with an intact copy still archives it.

**Rejected.** Starting the uploads after `accept_loss_through` would leave intact chunks unarchived, and all of them with the highest value.

**Test.** `archive/TestAcceptedLossOfAnUnarchivedChunkResumesArchivingAndPruning`, `TestIncrementsFollowAnAcceptedLossOfTheLastSealedChunk`, `TestPeerArchivesTheChunkThatTheUploaderSkipped`, and three mutations.

**Cost.** The detached files stay until an operator moves them, and block the removal of that member meanwhile. The node reports its damaged chunk until it has pruned it.
