# A retry with rejected headers made a committed write appear refused

Case: `retry_with_large_proxy_header_is_reported_as_refused`. Found by a model tester.

**How it showed.** A proxy lost a response and added 8 KiB of headers to the retry. `put` and an outbox reported `refused`, and both keys existed.

**Cause.** A node answers every 400 and 413 with the outcome `refused`, also before it has read the transaction. The clients took that as final for all attempts.

**Fix.** Both clients count a rejection of the request line, a query parameter, a header or a trailer as `not_submitted`. They recognize it by its message, which also works with earlier nodes.

**Test.** `tests/TestConformanceOfARetryWithRejectedHeaders`, with the mutation `outcomes/rejected-header-is-refusal`.

**Cost.** An outbox stops at such an error instead of dropping the entry. The responses of a node are unchanged, so earlier clients still report `refused`.
