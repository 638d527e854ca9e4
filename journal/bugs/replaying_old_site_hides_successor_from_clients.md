# A terminal that missed a switch failed while the old site was rebuilt as the standby

Case: `replaying_old_site_hides_successor_from_clients`. Found by a model tester on release 0.3.0.

**How it showed:** `put` failed with `wrong_ledger`, and Java's sender ended, although the successor was healthy and the terminal had saved its address.

**Cause:** After a foreign answer, a client asked only that endpoint for a statement. A standby that is still replaying has none.

**Fix:** Before a call or a watch fails as foreign, all four clients also ask up to three saved standby addresses. Java's sender retries `wrong_ledger`, as the others do.

**Test:** `TestConformanceOfSuccessionWhenTheOldAddressesKnowNoStatement`.

**Cost:** If the saved standby drops packets, `wrong_ledger` comes up to 6 s later, outside Go even after the call's timeout.

**Limits and rejected fixes:** A standby that does not answer does not keep the call alive, because a watch would then never report the replaced ledger.
