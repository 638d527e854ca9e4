# A planned switch overlooked a damaged header of the open chunk

Case: `switch_overlooks_damaged_chunk_header`. Found by a model tester who tested the fixes of decisions 415 and 420. Release 0.3.0 fails it too.

**Class:** cluster stall

**Observed:** With one inverted byte in that header, the switch was decided. The node then exited, and panicked at each restart. The panic was new since release 0.3.0.

**Cause:** `VerifyOpenChunk` read only the frames, and the completion reopens the chunks, which sets such a file aside. After a restart, the completion built a `Follower` without the source that `refetchRecords` reads.

**Fix:** The verification compares each unsealed chunk's header, on members too. The completion uses the common constructor, copies the missing records from the old cluster, and checks their root ([decision 450](../decisions/450-damage-around-a-promotion.md)).

**Test:** `standby/TestPreparationRefusesADamagedOpenChunk` and `standby/TestPromotionRepairsDamageThatFollowsThePreparation`, with their mutations.

**Cost and limits:** A standby of one node that is damaged after the step prepare exits with an error until the old cluster answers. The archive is not asked.
