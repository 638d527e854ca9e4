# A delete by prefix that had deleted keys reported not_submitted or refused

Case: `partial_delete_prefix_reports_not_submitted`. Found by a model tester on release 0.3.0.

**How it showed:** The call failed with `not_submitted` after 35,000 deleted keys, and with `refused` after 1,999.

**Cause:** All four clients returned the outcome of the last page's request as that of the call.

**Fix:** Once a page has deleted a key, or a repeated attempt may have, a failure keeps its code and has the outcome `unknown`. The call may be repeated.

**Test:** `TestConformanceOfAPartialDeletionByPrefix`.

**Cost:** A program that tested for the outcome `refused` must test for the code `rule_violated`.

**Limits and rejected fixes:** Only Go returns the count beside the error.
