# An outbox that had filled a btrfs volume could not send

Case `outbox_that_filled_btrfs_cannot_send` (tests/cases/10-terminals). Found by a model tester of the clients.

**How it showed.** After offline appends up to ENOSPC, Python reported 53 of 101 entries. Go reported 1 of 129, and then could not open.

**Cause.** An append kept space for the sender by comparing with `statfs`. btrfs fails writes while it still reports free space, and a quota does not show there either.

**Fix.** The space is held by a file, `outbox.reserve`, which an append extends before it writes its entries. A write of the log or the marker, or an opening, that finds the disk full deletes the file and tries once more. A write of the log also compacts it first, if the pending entries fit one batch. Neither client calls `statfs` any more.

**Failed attempt.** A reserve of 16 KiB and 384 bytes per entry sufficed on default btrfs, but not with `--mixed`, where a write needs megabytes of metadata space. So the reserve also grows with the log, up to 4 MiB. At the full size of the log, the backlog of `outbox_compaction_fails_on_full_disk` no longer fitted its volume, so it has half.

**Test.** `client/TestOutboxSendsAfterAnotherProgramFillsTheDisk`, and `test_outbox_opens_and_sends_after_another_program_fills_the_disk` in python/tests. The two tests of the earlier fix simulated `statfs`, and now simulate failing writes.

**Cost.** A volume of a few MiB holds a third fewer large entries. The reserve is written again after each compaction, without a sync, which at most doubles the bytes of large entries. On `--mixed` btrfs with 5 MiB free, the backlog was sent, but the rename of the compaction found no space, so appends failed until some was freed.
