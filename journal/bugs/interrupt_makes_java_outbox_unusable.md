# An interrupt of a flush made the Java outbox refuse all appends

Case: `interrupt_makes_java_outbox_unusable`. Found by a model tester on release 0.3.0.

**How it showed:** After `Future.cancel(true)` during the last result of a large backlog, an append of another thread failed with "must be opened again".

**Cause:** The compaction ran on the interrupted thread. Okio's source and the channel that syncs the directory both fail there, after the rename.

**Fix:** The log is read through its `RandomAccessFile`. The sync of the directory clears the flag, repeats, and restores the flag. The next network step reports `canceled`.

**Test:** `TestJavaOutboxMatchesAQueue` runs a third of its operations with the flag set.

**Cost:** None.
