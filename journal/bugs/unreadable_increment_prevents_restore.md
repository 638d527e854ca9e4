# One unreadable increment made the whole archive unusable

Case: `unreadable_increment_prevents_restore`. Found by a model tester.

**How it showed.** With EIO in the last increment, `restore --to` of an early version and `recover --history` always failed.

**Cause, fix and cost.** Those of [backup_never_repairs_unreadable_block](backup_never_repairs_unreadable_block.md). The listing failed, where it records other damage of the tail.

**Test.** `backup/TestUnreadableBlockOfAnIncrementCostsOnlyItsRecords`.
