# A standby node verified its files only for its first planned switch

Case: `repeated_switch_skips_verification`. Found by a model tester who tested the fixes of decisions 415 and 420. Release 0.3.0 fails it too.

**Class:** cluster stall

**Observed:** After a cancelled switch, a table of the standby is damaged. The next switch ended the healthy cluster, and its successor waited for a peer to repair from.

**Cause:** The node kept one result for each ballot, but the step inspect precedes the choice of the ballot, which was therefore always 0.

**Fix:** Each run sends a random ID, and the node keeps the results of the last 16, so that concurrent runs do not restart each other's verification.

**Test:** The case.

**Cost and limits:** Each run reads the store again.
