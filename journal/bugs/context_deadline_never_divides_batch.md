# A context's deadline never divided a batch

Case `context_deadline_never_divides_batch`. Found by a model tester. It was a regression of the [renewed deadline](halved_deadline_fails_batch_that_fits.md).

**How it showed.** A Go program that flushed its outbox under a context deadline of 5 s and exited sent the same batch in every run, without a result.

**Cause.** That deadline cannot be renewed, and the lowered limit of the link ended with the process.

**Fix.** A batch that was unfinished when the outbox opened shows that an earlier process got no result. If it exceeds 4 KiB and the context has a deadline, the outbox lowers the limit before it sends it.

**Option that lost.** Halving only a context's deadline fails a batch that needs most of it, in every run.

**Test.** `client/TestReopenedOutboxDividesAnUnfinishedBatchUnderADeadline`. Python has no such deadline.

**Cost.** The first run has no result. After a crash during a large batch, such a client divides batches and hedges large requests [late or never](inherited_batch_is_never_hedged.md) until fast responses raise the limit.
A stream and an import have no file, so under such a deadline only the same client's next call is divided.
