# A flush inside a result handler corrupted the Java outbox's log

Case: `nested_flush_corrupts_java_outbox`. Found by a model tester on release 0.3.0.

**How it showed:** A handler appended a report and called `flushEntries`. Five later appends returned, but no client could open the log again.

**Cause:** The sender's monitor is reentrant, so both flushes acknowledged one entry. The log wrote each record before it validated it.

**Fix:** A flush or an abandonment inside a handler throws `IllegalStateException`, and in Python `RuntimeError` in place of a deadlock. The log applies new records to a copy of its state before it writes them. All three clients accept a repeated acknowledgement, so the logs that 0.3.0 has spoiled open whole.

**Test:** `TestJavaHandlerCanCloseButNotFlushItsOutbox`, `TestJavaOutboxMatchesAQueue` and `TestConformanceOfOutboxWithARepeatedAcknowledgement`.

**Cost:** None.

**Limits and rejected fixes:** Go cannot identify the calling goroutine. A `Flush` inside its handler waits until its context ends, and changes nothing.
