# A short timeout never divided a batch

Case: `short_timeout_never_divides_batch`. Found by a model tester.

**How it showed.** With a timeout of 5 s on 1 Mbit/s, an outbox and an import sent the same 40 entries of 20 KB again and again, without a result.

**Cause.** Only an attempt timeout, also 5 s, lowered the [limit of the link](outbox_backlog_on_slow_link.md), and the call's deadline came first.

**Fix.** If less than two attempt timeouts remain, a batch above 4 KiB gets half of that time, and its first part the rest. A timeout of any large request of an outbox or a stream lowers the limit, so a single large entry is not hedged again either.

The halved deadline was [replaced](halved_deadline_fails_batch_that_fits.md).

**Rejected.** Lowering the limit only at the deadline does not help `import`, which starts each run without one.

**Test.** `tests/TestConformanceOfBatchDivisionWithAShortTimeout` for both clients. `import` shares the Go code.

**Cost.** A batch that needs more than half of a short timeout is sent again in parts. An import still needs a timeout of twice the time of one row.
