# The log of an outbox grows for as long as its backlog never falls to one batch (open)

Case: `outbox_log_grows_under_standing_backlog`. A model developer wrote it for a known limit of [the fix of the Java outbox](java_outbox_log_grows_under_steady_load.md).

**Trigger.** A Python outbox has 100 pending entries of 4 KB. Its handler appends a new one for each result, 2,000 times.

**How it shows.** With 100 pending entries of 4 KB, the log of the Python outbox reached 11.9 MB after 2,100 results, against 1.1 MB with 10. The Go and Java outboxes were not run.

**Cause.** The log is compacted only when all pending entries fit one batch.

**Fix.** None is built.
