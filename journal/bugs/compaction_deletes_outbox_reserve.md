# A compaction left pending entries without a reserve

It had no script. A model found it by reading the [reserve](outbox_that_filled_btrfs_cannot_send.md).

**How it showed.** If the disk filled between a compaction and the next append, the pending entries failed with ENOSPC.

**Cause.** A compaction deletes `outbox.reserve`, and only an append wrote it again.

**Fix.** A compaction that keeps entries writes the reserve again, unless it ran to free space for a write.

**Test.** `client/TestOutboxSendsAfterACompactionAndAFullDisk`, and `test_outbox_sends_after_a_compaction_and_a_full_disk` in python/tests.
Two gaps of the tests are closed too: none checked the reserve per entry, and `test_full_disk_appends_nothing` no longer failed the write of the marker.

**Cost.** Such a compaction writes 16 KiB and about half of the new log more, without a sync.
