# A stream response without a result won the hedge

Case `unavailable_stream_response_wins_hedge`. Found by a model tester.

**How it showed.** With the nearest of three nodes cut off, a flush of four small outbox entries took 7 to 30 s or timed out, in Go and Python.

**Cause.** That node answers a stream at once, with status 200 and only `unavailable` lines. The clients took every 200 as final, so they discarded the other attempts, penalized the serving nodes and lowered the hedge delay.

**Fix.** A response whose first line is missing or has a retryable error is a failed attempt, which may have been submitted.
A call that times out after such responses does not lower the link limit, unless an attempt was pending for half of the call. Otherwise an outage would divide batches and renew their timeout.

**Test.** `tests/TestConformanceOfAHedgeWithOnlyUnavailableLines` for both clients. `TestConformanceOfALargeBatchWithOnlyUnavailableLines` covers the link limit.

**Cost.** The first result line of each batch is decoded twice.
