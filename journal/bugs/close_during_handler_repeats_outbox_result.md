# A clean shutdown repeated an outbox result that the handler had completed

Case: `close_during_handler_repeats_outbox_result`. Found by a model tester on release 0.3.0.

**How it showed:** A terminal closed its outbox at SIGTERM while the handler had a result. The next run received that result again.

**Cause:** Closing released the files at once, so the acknowledgement failed. Another process could also open the directory while the handler ran.

**Fix:** In Go, Python and Java, a close during a handler only marks the outbox. The sender writes the acknowledgement, closes the files, and delivers no further result.

**Test:** `TestCloseDuringAHandlerKeepsItsAcknowledgement`, `test_handler_can_close_but_not_flush_its_outbox` and `TestJavaHandlerCanCloseButNotFlushItsOutbox`.

**Cost:** A program that opens the directory again must first wait for its sender.

**Limits and rejected fixes:** A close that waits for the handler would deadlock in a handler or a signal handler that calls it.
