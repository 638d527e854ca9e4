# An unreadable block hid the later revocations of its chunk

Case: `unreadable_block_drops_later_revocations`. Found by a model tester.

**How it showed.** After `restore --to`, a token worked again whose revocation was intact, 2 MB after a block with EIO.

**Cause.** `SalvageContent` ended at the first failed read. A failed read also cost every segment of its read-ahead.

**Fix.** It continues at the next block. A fetch keeps the segments before the failure, and the readable blocks of an uncompressed segment are read singly.

**Test.** `archive/TestUnreadableBlocksCostOnlyTheirOwnBytes`, `archive/TestUnreadableBlockCostsOneCompressedSegment`, and the mutation `restore-source/salvage-ends-at-unreadable`.

**Cost.** That of [backup_never_repairs_unreadable_block](backup_never_repairs_unreadable_block.md).
