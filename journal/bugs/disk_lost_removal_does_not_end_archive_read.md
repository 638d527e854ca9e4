# A read of the whole archive continued after the lost member's removal

Case: `disk_lost_removal_does_not_end_archive_read`. A model tester found it in a review of the fix for [the replacement of an isolated member](replacement_discards_last_copy_of_isolated_member.md).

**How it showed.** A node was wiped beside a dead member, which was removed with `--disk-lost` 40 s later. The node kept the alarm of its copy, and pruned nothing, until it had read the whole archive.

**Cause.** A lost member may have any chunk, so the node reads every pruned chunk from the archive. Nothing cancelled that read when the member was removed or returned.

**Fix.** `cancelObsoleteArchiveReads` cancels the read on either event, in a deferred copy, in the check for readiness and in the leader's check of a replaced node. A cancelled read is a failed check, which is repeated with the current members.

**Tests.** `TestArchiveReadEndsWhenTheLostMemberIsRemovedOrReachable`, and the mutation `last-copy/obsolete-archive-read-continues`.

**Cost.** The read starts again from the beginning if another member is still lost, or if the member is lost again.
