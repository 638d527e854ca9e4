# An import under a context's deadline sent its executed rows in every run

Case `context_deadline_never_divides_import`. A model noted it as a limit of the [fix for outboxes](context_deadline_never_divides_batch.md).

**How it showed.** An import of 1 MB over 1 Mbit/s, under a deadline of 5 s, reported no finished row in any of three processes. With `Options.Timeout` of 5 s instead, the first one finishes.

**Cause.** A node executes the rows as they arrive, but responds at the end of the body. Every run sent the same batch, and ended within the rows that the first had executed.

**Fix.** Under a deadline, the import asks with `Ledger-Find-Request` which leading rows of a batch are executed, counts them as skipped, and sends the rest. The second run of the case finishes all 50 rows.
That covers rows that nothing can refuse. [The other rows, and streams, are still affected](context_deadline_never_divides_conditional_import.md).

**Test.** `client/TestImportUnderADeadlineOmitsExecutedRows`, with the mutation `import-skips-conditional-row`.

**Cost.** Under a deadline, a new import above 4 KiB takes one more round trip. The lookups for a batch take at most a quarter of the remaining time.
