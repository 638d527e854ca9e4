# A resumed Java watch has no cursor until its first event, so a consumer skips writes (open)

Case: `resumed_java_watch_forgets_cursor`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** plain use. A program resumes a watch from its stored cursor, and stores `getCursor()` at shutdown, as the manual advises. One run receives no event. A write commits before the next run.

**Promise:** JAVA-3 and READ-8. docs/reference/java.md: "Store a watch's `getCursor()` to resume after it". Only the method's Javadoc mentions null before the first event.

**Observed:** `getCursor()` returned null after 2 s of progress events, although the watch had been opened from a cursor. `watchPrefix` takes null for "from now", so the next run skipped the write without an error. 2 of 2 runs failed; the control, without the idle run, passed.

**Cause:** java/src/main/java/example/hubbard/ledgerkv/Watch.java:76 returns null while `cursorLedgerId` is null. The constructor does not take it from `after`, and line 58 keeps it null at a progress event.

**Elsewhere:** a watch that starts from now has no position to store until its first event either, although it has received one. The TypeScript watch yields cursors only with events.

**Fix hint:** return the initial `after` until a later position is known, and let a progress event set the ledger ID.
