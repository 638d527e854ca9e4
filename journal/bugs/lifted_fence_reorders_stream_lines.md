# A failed or canceled switch reorders a stream, so earlier lines overwrite later ones (open)

Case: `lifted_fence_reorders_stream_lines`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** one ordinary fault. Streams with their own request IDs, and no `after`, run beside single writes. `standby promote` fences the cluster, and lifts the fence after a SIGINT or a standby node's crash.

**Promise:** CORE-13 and CLIENT-7 (docs/reference/guarantees.md, stream order; docs/reference/client.md#streams).

**Observed:** a stream got 1-1500 committed, 1501-1626 `timeout`, 1627-2500 committed. After the documented resend, its key held the value of line 1626, not 2500. 8 of 8 runs failed at the first switch. The control, which lifts the fence after the streams have ended, passed 12 switches. With a killed standby, `ledgerkv txn FILE` with `client_id` in its lines resent by itself, and exited 0 with reordered lines, in 6 of 6 switches. Without IDs it sends `after`, and kept the order in 6 of 6.

**Cause:** internal/replication/sequencer/evaluate.go:134 answers one request with `timeout`, and keeps evaluating its submission. Paced bulk jobs span the fence, and the small request that lifts it overtakes them.

**Elsewhere:** by reading, `Stream.Send` and JSON imports with the caller's IDs (client/stream.go:119), `Idempotency-Key` streams, and streams without IDs. Also a rollback of an uncommitted fence, and a lost part of the replies, because the forwarder resends only unanswered requests (internal/replication/forward/submission.go:100).

**Fix hint:** leave fenced requests unanswered, or end the whole submission at its first `timeout`, in the leader and in the forwarder.
