# An outbox that had filled its volume could never send

Case `outbox_that_filled_its_disk_cannot_send` (tests/cases/10-terminals). Found by a model tester of the clients.

## How it showed

After offline appends up to ENOSPC, 5 of 2,374 entries were reported. Each further attempt failed with ENOSPC.

## Cause

Batch and acknowledgement records go into the same file as the entries, and nothing reserved space for them.

## Fix

An append is refused unless 384 bytes per pending entry, and 16 KiB, stay free. The log is also compacted once its acknowledged part approaches the free space, since on a volume below 1 MiB it would otherwise never shrink.

## Options that lost, and wrong guesses

A preallocated file would hold against other programs, but is a new format in two clients, and doubles the writes of an append.

## Test

`client/TestOutboxKeepsTheSpaceToSendItsEntries`, and `test_space_to_send_the_entries_is_kept` in python/tests. Both failed before the fix, and pass with it.

## Cost

A volume holds fewer entries: about half as many of 100 bytes. Each append asks the file system for its free space. The reserve does not hold against other programs or user quotas, and an outbox that an earlier build has already filled still needs space.
