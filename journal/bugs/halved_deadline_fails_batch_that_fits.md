# A halved deadline failed a batch that fitted its timeout

Case: `halved_deadline_fails_batch_that_fits`. Found by a model tester of the [previous fix](short_timeout_never_divides_batch.md), which caused it.

**How it showed.** With a timeout of 4 s, a batch that needs 2.6 s failed in every import and every flush.

**Cause.** The batch was canceled after half of the timeout, and its first row got only the other half.

**Fix.** A batch keeps its whole deadline. When it is first divided because of the link, its first part gets a new timeout. A deadline of the Go context is never extended.

**Test.** `tests/TestConformanceOfBatchThatNeedsMostOfItsTimeout` for both clients.

**Cost.** A batch above 4 KiB that gets no response can take twice the timeout to fail. Under a context's deadline below `AttemptTimeout`, only the client's next call is divided, or that of a [reopened outbox](context_deadline_never_divides_batch.md).
