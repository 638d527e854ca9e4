# A planned switch overlooked a missing table

Case: `switch_overlooks_missing_table`. Found by a model tester who tested the fixes of decisions 415 and 420. Release 0.3.0 fails it too.

**Class:** cluster stall

**Observed:** A table of a running standby node is deleted. The switch was decided, and the node exited at every start, although its snapshot files and ledger were intact.

**Cause:** The verification took each missing table for the input of a compaction. The completion of a promotion had no repair.

**Fix:** A missing table that the database still lists is damage, on members too. The completion rebuilds a damaged store ([decision 450](../decisions/450-damage-around-a-promotion.md)).

**Test:** `store/TestScrubReportsAMissingTable` and `standby/TestPromotionRepairsDamageThatFollowsThePreparation`, with their mutations.

**Cost and limits:** The first rebuild failed, because the interrupted completion had left a delta of the successor among those of the predecessor. The rebuild now removes it first.
