# A failed compaction blocked the last batch and every append

Case `outbox_compaction_fails_on_full_disk` (tests/cases/10-terminals). Found by a model tester of the clients.

## How it showed

With 128 KiB free, the last 32 of 160 entries were never sent, and the outbox refused appends even after space was freed.

## Cause

Any failure of the optional compaction counted as a change with an unknown result.

## Fix

A failure is ignored if the path still names the open file, because the log is then unchanged. The compaction is tried again when nothing is pending, and then needs only a header.

## Test

`client/TestOutboxWorksAfterAFailedCompaction`, and `test_failed_compaction_changes_nothing` in python/tests. Both failed before the fix, and pass with it.

## Cost

None.
