# An append whose sync failed stayed in the outbox

Case: `outbox_keeps_append_that_failed_with_enospc`. Found by a model tester.

**How it showed.** On a full thin pool, a failed append of 40 additions and its repetition both executed.

**Cause.** Only a failed write was truncated.

**Fix.** A failed sync truncates the append too, and the records are applied in memory only after the sync.

**Test.** `tests/TestConformanceOfOutboxAfterAFailedSync` for both clients, with a failure that strace injects.

**Cost.** None.
