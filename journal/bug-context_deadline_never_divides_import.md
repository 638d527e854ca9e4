# A context's deadline never divides the batch of a stream or an import (still open)

Case `context_deadline_never_divides_import`. A model noted it as a limit of the [fix for outboxes](bug-context_deadline_never_divides_batch.md).

**How it shows.** An import of 1 MB over 1 Mbit/s, under a deadline of 5 s, reports no finished row in any of three processes. With `Options.Timeout` of 5 s instead, the first one finishes.

**Cause.** Only the end of the deadline shows that the link is too slow, since a node responds at the end of the body. A stream and an import have no file that could tell the next process.

**Failed attempt.** Starting at the limit of 4 KiB under a deadline below twice `AttemptTimeout` passed the case, but failed calls that succeed today.
Against a mock that answers after 700 ms, a stream of 50 transactions took 1.4 s before, and timed out after 7 results with it. Any division adds round trips, so it fails some batch that needs most of its deadline.
The import did not finish either: every run ended after 30 of 50 rows, because a rerun sends the executed rows again.

**Not tried.** A rerun could skip the rows that `Ledger-Find-Request` reports as executed. That would not help a stream, a row with a condition or an addition, whose outcome is needed, or a client behind a proxy that buffers requests.
