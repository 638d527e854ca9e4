# An outbox on a full btrfs volume refused appends after it had sent its backlog

Case `outbox_on_full_btrfs_refuses_appends`. A model saw it while testing the [reserve](bug-outbox_that_filled_btrfs_cannot_send.md).

**How it showed.** On `--mixed` btrfs with 3 or 5 MiB free, both clients sent their backlog, and then failed the next append with ENOSPC.

**Cause.** A compaction creates and renames a file. btrfs refused the rename with 2.7 MiB free, and the creation with 2 MiB. It still overwrote and truncated files.

**Fix.** If a full disk fails the compaction of a log without pending entries, the log is overwritten in place. Its new content is first synced in `outbox.synced`, from which an opening completes the step.

**Test.** `client/TestSentBacklogIsCompactedWithoutARename` and `test_sent_backlog_is_compacted_without_a_rename` interrupt it before each write.
The mutations are `outbox-compaction-needs-rename` and `staged-content-replaces-later-entries`. No test cuts the power during it.

**Cost.** Four more syncs on that path. If a write fails after the marker has changed, the outbox must be opened again. The files keep format 2, because the staged content is removed at the end.
A client of 0.2.0-dev cannot complete an interrupted overwrite.
