# An outbox discarded an addition that reached a node of 0.1.0

Case: `outbox_drops_addition_on_old_node`. Found by a model tester.

**How it showed.** The entry was reported as refused, and the next one committed.

**Cause.** That release answers `unknown field "add"` with the outcome `refused`, and continues the stream.

**Fix.** The function that decodes a failure, in each client, keeps `refused` only for a verdict that every attempt would get. It reports this answer as `upgrade_required`. It also retries after `malformed HTTP request`, with which a request that was truncated in transit was reported as refused although an earlier attempt may have committed. A stream ends at an addition until the leader has evaluated one, so no entry overtakes it.

**Test.** `tests/TestConformanceOfAnAdditionOnRelease010` and `TestConformanceOfARequestThatIsTruncatedInTransit` for both clients, and the mutations `outcomes/old-node-refuses-addition` and `outcomes/entry-overtakes-addition`.

**Cost.** One more round trip for a client's first addition in a stream.
