# Under a rate limit, every run of an import failed at the same line

Case: `rate_limited_import_never_completes`. Found by a model tester on release 0.3.0.

**How it showed.** At 25 requests a second, two runs of 1,200 rows each ended with a timeout at line 1002.

**Cause.** A node admits a batch of 1,000 rows whole, and the debt outlasted the timeout of 30 s. The next run sent those rows again, and paid for them again. A stream with an `Idempotency-Key` had the same fault, since its retry is the whole body.

**Fix.** A rate limit's refusal has `retry_after_ms`. A Go stream or import without a context deadline goes on waiting while it gets that refusal. A repeated import searches for the executed rows instead of sending them. A stream with an `Idempotency-Key` waits in the node.

**Test.** `client/TestStreamWaitsForTheRateLimitBeyondItsTimeout` and `httpapi/TestStreamWithAnIdempotencyKeyWaitsForTheRateLimit`.

**Cost.** `Options.Timeout` no longer bounds that wait.

**Not changed.** The tester also saw a `scan` end under a limit of bytes. That was not examined.
