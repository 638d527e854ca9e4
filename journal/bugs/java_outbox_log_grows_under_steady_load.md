# The Java outbox's log grew without bound under steady use, and then refused appends for good

Case: `java_outbox_log_grows_under_steady_load`. Found by a model tester on release 0.3.0.

**How it showed:** With at most 16 entries pending, the log kept all 30.5 MB. On a full volume, an outbox whose entries were all sent refused every append.

**Cause:** The log was compacted only while no entry was pending, and a compaction needs free space, of which the outbox reserved none.

**Fix:** The outbox follows the rules of the Go and Python ones: it compacts once the pending entries fit one batch, keeps `outbox.reserve`, and repeats a failed write after it has released that space. Java does not report the error number, so every failed write counts as a full disk.

**Test:** `TestJavaOutboxMatchesAQueue` bounds the log, and `TestJavaOutboxDrainsAFullVolume` fills a tmpfs five times.

**Cost:** The reserve takes 16 KiB, the size of an append, and up to 4 MiB or 384 bytes per pending entry.

**Limits and rejected fixes:** In all three outboxes, the log grows for as long as the backlog never falls to one batch.
