# A standby node that crashed in the first flush of its new ledger never started again

Case: `crash_in_promotion_leaves_store_unopenable`. Found by a model tester on release 0.3.0.

**Class:** cluster stall

**Observed:** A node is killed after it has written the successor's first delta, and before its store has ingested it. Each start failed with `incompatible store`, while the old cluster was fenced. Another tester found the same bug as `crash_in_first_flush_prevents_promoted_start`.

**Cause:** The tables named the old ledger and the pending delta the new one, so neither genesis opened the store. A standby that replays an earlier succession passes the same flush.

**Fix:** The store discards a pending delta of `Options.NextGenesis`, and the caller writes the first term again. Ingesting it was rejected, since the store would change its ledger within `Open`.

**Test:** `standby/TestPromotionSurvivesACrashAtEachWrite` completes the promotion from the files before each write of the store and the chunks: 129 states for two seeds. It models a killed process, and no lost write. The mutation is `promotion/pending-delta-of-the-successor`.

**Cost and limits:** None.
