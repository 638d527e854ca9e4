# The retry of a request with a prefix condition panicked after a restore

Case: `retry_with_prefix_condition_panics_after_restore`. Found by a model tester, with the [promise check](../decisions/355-promises-of-release-0.3.0.md).

**How it showed.** After a failover, 77 of 5,000 retries of old requests got 500. Nothing was executed twice, and the node kept serving.

**Cause.** Such a retry is compared with the state before its record. The scan of that state returns an empty page while it builds its index, after 1 s or half of the timeout. If that was the first page, it had no key to continue at, and the caller took the last of no items.

**Fix.** The caller always continues where the page says, until the request's timeout.

**Test.** `service/TestPrefixCheckContinuesAfterAnEmptyFirstPage`.
