# A reopened outbox trusted the page cache after a failed sync

Case: `outbox_trusts_page_cache_after_failed_sync`. Found by a model tester.

**How it showed.** After one failed writeback, a reopen and a clean remount, the log had zeros and 25 confirmed entries were never sent.

**Cause.** Linux marks pages clean after a failed writeback. The open read them, and its sync wrote nothing.

**Fix.** The open writes every byte beyond the marker's synced size again before it syncs, which also covers acknowledgements. A failed append is truncated at once.

**Test.** `tests/TestConformanceOfOutboxWithAnUnsyncedTail` for both clients, which traces that write.

**Cost.** An open rewrites the unsynced tail, or the whole log if it has no marker.
