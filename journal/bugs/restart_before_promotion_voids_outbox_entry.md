# After a terminal's restart, a promotion voided an outbox entry that no node had received

Case: `restart_before_promotion_voids_outbox_entry`. Found by a model tester on release 0.3.0.

**How it showed:** An entry whose every connection was refused got `ledger_restored` after a restart and a promotion. The next entry then failed its condition.

**Cause:** An opening could not know whether the program had seen a result of the last batch, so it assumed that, and kept the old ledger's tag.

**Fix:** A batch record has the field `undisclosed`, and a synced copy without it precedes the first result. After a succession, an undisclosed batch gets the successor's tag in any process ([decision 407](../decisions/407-undisclosed-batches.md)).

**Test:** `TestConformanceOfAnUnsentBatchAfterARestartAndAPromotion`.

**Cost:** Two more syncs per batch: four in place of two.

**Limits and rejected fixes:** A batch that a client of 0.3.0 wrote still counts as disclosed.
