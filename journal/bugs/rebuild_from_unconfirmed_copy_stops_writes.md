# A rebuild from an unconfirmed copy stopped all writes

Case: `tests/cases/01-store/rebuild_from_unconfirmed_copy_stops_writes.py`, which is also the test. A model tester found it on commit 89fd733. It is a regression of 5dbc8da.

**Symptom.** With one node of three down, the second had caught up from the third, which then found a damaged table and rebuilt from the second. Both waited for the absent node, and nothing was served.

The cause, the fix and the cost are those of [unconfirmed_majority_stops_writes](unconfirmed_majority_stops_writes.md).
