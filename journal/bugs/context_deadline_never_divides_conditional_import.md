# A context's deadline never divides a stream, or an import with conditions (open)

Case `context_deadline_never_divides_conditional_import`. A model developer separated it from the [import of plain rows](context_deadline_never_divides_import.md).

**How it shows.** An import of 1 MB with `IfAbsent` over 1 Mbit/s, under a deadline of 5 s, reports no finished row in any of three processes. With `Options.Timeout` of 5 s instead, the first one finishes.

**Cause.** Only the end of the deadline shows that the link is too slow, since a node responds at the end of the body. A stream and an import have no file that could tell the next process.

**Failed attempt.** Starting at the limit of 4 KiB under a deadline below twice `AttemptTimeout` gave results, but failed calls that succeed today.
Against a mock that answers after 700 ms, a stream of 50 transactions took 1.4 s before, and timed out after 7 results with it. Any division adds round trips, so it fails some batch that needs most of its deadline.
The import did not finish either: every run ended after 30 of 50 rows, because a rerun sends the executed rows again.

**Why the lookup does not help.** It says that a row is executed, but not whether it was refused. Earlier releases ignore it, and a proxy that buffers requests lets no row of an incomplete batch execute; plain rows are affected there too.
