# A retry that was truncated in transit made a committed write appear refused

Case: `truncated_retry_is_reported_as_refused`. Found by a model tester.

**How it showed.** A relay lost a response and half-closed within the retry. `put` and an outbox reported `refused`, and both keys existed.

**Cause.** The node answered every transport error but a timeout with 400 and the outcome `refused`, which clients take as final.

**Fix.** A connection that ends within a request gets 503 `not_submitted`. Both clients also retry after `malformed HTTP request`, which earlier nodes still answer.

**Test.** `httpapi/TestTruncatedRequestIsNotRefused` with the mutation `outcomes/truncated-request-is-refused`, and `tests/TestConformanceOfARequestThatIsTruncatedInTransit`.

**Cost.** The status of such a request is 503 instead of 400.
