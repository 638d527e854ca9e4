# A restore with the kept trust.json omitted everything after a planned switch

Case: `restore_ignores_successor_in_archive`. Found by a model tester on release 0.3.0.

**Class:** loss

**Observed:** After a switch, the successor continues in the same archive. `restore` with the predecessor's `trust.json` exited with status 0, without the successor's writes and revocations.

**Cause:** Neither `restore` nor `recover` read the final fence, or looked for a later ledger in their locations.

**Fix:** Both fail and name the successor, unless `--ignore-successor` is given ([decision 416](../decisions/416-a-successor-in-the-source-of-a-restore.md)).

**Test:** `restore/TestRestoreNeverPassesOverAPromotedSuccessor`, and two mutations `promotion/restore-ignores-…`.

**Cost and limits:** Two requests for each ledger in a location. A restore after a final fence needs the flag even if the successor never started.
