# A context's deadline never divided an import with conditions

Case `context_deadline_never_divides_conditional_import`. A model developer separated it from the [import of plain rows](context_deadline_never_divides_import.md).

**How it showed.** An import of 1 MB with `IfAbsent` over 1 Mbit/s, under a deadline of 5 s, reports no finished row in any of three processes. With `Options.Timeout` of 5 s instead, the first one finishes.

**Cause.** Only the end of the deadline shows that the link is too slow, since a node responds at the end of the body. A stream and an import have no file that could tell the next process.

**Failed attempt.** Starting at the limit of 4 KiB under a deadline below twice `AttemptTimeout` gave results, but failed calls that succeed today.
Against a mock that answers after 700 ms, a stream of 50 transactions took 1.4 s before, and timed out after 7 results with it. Any division adds round trips, so it fails some batch that needs most of its deadline.
The import did not finish either: every run ended after 30 of 50 rows, because a rerun sends the executed rows again.

**Fix.** A repeated import [finds the transactions](../decisions/401-an-import-finds-its-rows.md) of the rows that the interrupted batch executed, with or without conditions, and sends only the others.

**Test.** `client/TestImportOmitsOnlyTheRowsThatANodeHasFound`. The case finishes all 50 rows in its second run.

**What remains.** The first batch is still not divided. A stream, and rows with their own request IDs, therefore get no result in a process whose deadline is too short for it. Behind a proxy that buffers requests, no row of such a batch executes.
