# Damage in summarized WAL segments accumulated until a power loss (K28)

A model tester found this on commit 1ef112a. The case is `tests/cases/04-elections/summarized_wal_damage_is_not_found.py`.

**How it showed.** One byte changed in a retained segment of three nodes in turn. Nothing reported it, and after a power loss all nodes waited for an operator.

**Cause.** No start and no scrub read those segments. A power loss dropped their unsynced summaries, and the scan then ended the log at entries that the store already held.

**Fix.** Summaries are synced, so such damage stays harmless. The scrub also verifies these segments after each start and hourly, logs an error for a damaged one, and trims the log through it.

**Tests.** `wal/TestDamageInASummarizedSegmentIsHarmlessAfterAPowerLoss`, `wal/TestScrubDropsOnlyDamagedSummarizedSegments`, and seeds 3589, 4401 and 44287 in `TestSeedsThatOnceFailed`.

**Cost.** While a peer lags, one more sync per retained segment, and their reads within the scrub's rate. A peer that needed a dropped segment copies the store.
