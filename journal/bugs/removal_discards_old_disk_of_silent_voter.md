# The removal of a silent voter discarded a chunk's last copy on its old disk

Case: `removal_discards_old_disk_of_silent_voter`. A model tester found it on release 0.3.0.

**How it showed.** A voter started from an old disk, reached no peer and stopped. The archived copy of a chunk on that disk was damaged, and `member remove` succeeded.

**Cause.** The check covered only the range that the member had declared with its newer disk.

**Fix.** `member remove` without `--disk-lost` checks the whole ledger for a silent member. A replacement does so while a pruned chunk has an alarm ([386](../decisions/386-reads-before-a-removal.md)).

**Test.** The case, `TestOldDiskMayHoldEveryChunkAfterAnAcceptedLoss` and its mutation.

**Cost and limits.** That removal reads every pruned chunk from the archive, and is refused during an outage of the archive. [Decision 433](../decisions/433-old-disks-in-a-replacement.md) extends it to every replacement.
