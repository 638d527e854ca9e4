# A scan with as_of never got past many removed rows

The case is `tests/cases/20-memory/as_of_scan_never_passes_removed_rows.py`. A model tester found it on release 0.3.0.

**How it showed.** A page that had to pass three million expired keys within a timeout of 100 ms got 504 in each of 198 attempts. Without `as_of`, the scan ended after a few retries.

**Cause.** A scan that timed out among removed rows returned no position. An ordinary scan records the range that it has passed, but a snapshot records none, and a later cut makes the recorded ones unusable. Each retry started again.

**Fix.** A page with `as_of` passes its end time to the store, which then ends the page at the last removed key that it has passed. That key becomes `next_start_after`, after the replaced values up to it.
So the progress is in the client's request, and depends on no range in memory. An unfinished index is also extended before the state is scanned, since that scan can take all the time of a page.

**Tests.** `liverows/TestPageEndsAmongDeletedRowsAndTheNextContinuesThere`. The model of `history/TestScansAndMultiGetsMatchTheEarlierState` now ends pages at deleted keys, with the mutation `scan-release/early-page-end-skips-replaced-keys`. The case needs 11 to 21 requests.

**Cost.** `next_start_after` can name a removed key within the scanned range.

**Not changed.** A scan without `as_of` still depends on its 4,096 recorded ranges.
