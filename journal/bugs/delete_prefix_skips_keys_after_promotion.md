# Delete by prefix reported success although keys remained after a promotion

Case: `delete_prefix_skips_keys_after_promotion`. Found by a model tester on release 0.3.0.

**Class:** wrong answer

**Observed:** The Python, TypeScript and Java clients followed a promotion with `--accept-loss` during the call. Each returned 60,000, while 4,500 to 10,500 keys remained.

**Cause:** The loops carried `start_after` and their sum into a ledger that lacked the earlier deletes. A shared Go client could do the same between two pages.

**Fix:** All four clients start again from the caller's `start_after` when their ledger changes, and mark the sum as a lower bound. Pinning the call to one ledger was rejected, since it would fail at a planned switch, which three clients pass today.

**Test:** `tests/TestConformanceOfSuccessionDuringADeletionByPrefix`, which was seen to fail for the unfixed Python client.

**Cost and limits:** After a planned switch the sum omits the deletes before it.
