# An outbox on a full btrfs volume refuses appends after it has sent its backlog (open)

Case `outbox_on_full_btrfs_refuses_appends`. A model saw it while testing the [reserve](outbox_that_filled_btrfs_cannot_send.md).

**How it showed.** On `--mixed` btrfs with 3 or 5 MiB free, both clients sent their backlog, and then failed the next append with ENOSPC.

**Cause.** A compaction creates and renames a file. btrfs refused the rename with 2.7 MiB free, and the creation with 2 MiB. It still overwrote and truncated files.

**Failed attempt.** Commit f62bec87 overwrote a log without pending entries in place, after it had synced the new content in `outbox.synced`. The case passed, but the change
[broke outboxes on a full ext4 volume](full_disk_empties_outbox_log.md), and was undone.

**Status.** Open. No entry is lost, and appends resume once other space is freed.
