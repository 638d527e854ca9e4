# A resumed Java watch had no cursor until its first event, so a consumer skipped writes

Case: `resumed_java_watch_forgets_cursor`. Found by a model tester on release 0.3.0.

**How it showed:** After an idle run, `getCursor()` returned null. The next run started from now, and skipped a write.

**Cause:** Only an event with writes set the ledger of the cursor.

**Fix:** The cursor starts as the parameter `after`, and every event advances it, progress events included. Any thread can read it.

**Test:** The case.

**Cost:** None.
