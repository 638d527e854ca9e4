# A retry without its body made a committed write appear refused

Case: `retry_without_body_is_reported_as_refused`. Found by a model tester.

**How it showed.** A proxy lost a response and forwarded the retry with `Content-Length: 0`. Both clients reported `refused`, and the keys existed.

**Cause.** The clients took the rejection of an altered body as a verdict on the request.

**Fix.** They encode every write themselves, so any JSON syntax error counts as `not_submitted` for that attempt. That covers an empty, truncated, extended or UTF-16 body.

**Test.** `tests/TestConformanceOfARetryWithRejectedHeaders`, with the mutation `outcomes/altered-body-is-refusal`.

**Rejected design, not built.** Treat every 400 or 413 after an earlier attempt as `unknown`. An outbox cannot exclude an attempt of an earlier process, so each invalid entry would block it.

**Cost.** An outbox waits at such an entry until the proxy forwards it intact. A proxy that turns a body into other valid JSON is not detected.
