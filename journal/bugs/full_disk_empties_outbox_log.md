# An append on a full disk truncated the outbox's log to 0 bytes

Case `full_disk_empties_outbox_log`. Found by a model tester, with both clients. A regression of commit f62bec87.

**How it showed.** A file of root filled an ext4 volume, including its reserved blocks. After one append of an unprivileged program, every call failed with "must be opened again", even when space was free.

**Cause.** The [compaction in place](outbox_on_full_btrfs_refuses_appends.md) truncated the log, which freed the block that its new content needed.

**Fix.** That compaction is undone, so a compaction that finds no space leaves the log unchanged.

**Rejected.** Keeping the first block. On btrfs, for which the mechanism existed, an overwrite allocates too, so it could still fail after the sync marker had changed. A client of 0.2.0-dev could not open the log after a crash in that step either.

**Test.** `client/TestAppendOnAFullDiskPreservesTheLog` and `test_append_on_a_full_disk_preserves_the_log`. The two tests and two mutations of the removed mechanism are deleted.

**Cost.** `outbox_on_full_btrfs_refuses_appends` is open again.
