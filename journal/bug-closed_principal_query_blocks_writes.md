# A proxy that closes the connection of `/v1/whoami` blocks every write

Case `closed_principal_query_blocks_writes`, which is open. Found by a model tester.

**How it showed.** An nginx routed writes and `/healthz`, and closed other requests with `return 444`. No write of either client committed, in three runs of three. The clients of 0.2.0-dev commit.

**Cause.** Since [the fix of a duplicate write](bug-reassigned_certificate_duplicates_write.md) (5521bfd3), a client with a credential needs its principal's name before its first write. Only an HTTP status selects the fallback query, and EOF does not. Routing `/v1/whoami`, or answering it with 404, avoids the bug.

**Related, without a case.** On a relaying node of 0.2.0-dev, every write repeats the queries, and concurrent calls invert the endpoint's shared fallback flag. In one run of 16 threads for 7 s, Go committed 1,871 writes with a maximum latency of 3.3 s, against 4,653 and 0.05 s before that fix. Python committed 1,366, with 2.2 s. The run preceded 4d89fc9f.

**Why it is open.** The duplicate write was worse, so its fix stays. An attempt at this bug and at [the idle client's](bug-idle_client_stops_after_readmission.md) was not finished.

## The unfinished attempt

It bound each submitted request ID to a principal, instead of the whole client, in `executeTransactions` of `client/request_scope.go` and in `python/ledgerkv/_writes.py`.

1. Remove the empty fallback write, its flag in each endpoint, and the client's constant name. Each write request carries its own `Ledger-Principal`.
2. Ask `/v1/whoami` before the first write only, and end that call with the first attempt that fails after it was sent. If no endpoint was reached, or the answer is `unauthenticated`, fail the write as not submitted. After any other failure, use the name `?`.
3. Send the real write with that name. A current node refuses `?` without a linearizable read, and names the actual principal, which may be empty. An earlier release ignores the header. If a proxy replaced the body of that 401, ask `/v1/whoami` with the usual retries.
4. Keep a binding for each name, under a mutex. It holds the IDs of active calls, and the lowest and highest request number of completed calls that may have been submitted, in 65,536 buckets by CRC-32 of the client ID. A collision should only refuse a request, after a change of principal. The first valid name inherits the binding of `?`.
5. A call or stream batch uses the binding that contains any of its IDs, and otherwise the current one. If several match, it fails as `unauthenticated` and possibly submitted.
6. A refusal that names another principal makes that one current. Select the binding again, and retry only if the name differs, with at most three names: `?`, a lagging node's and the current one. So only IDs that were never submitted change their principal.
7. An import and an outbox bypass the bindings, since an earlier process may have sent their IDs. An import sends the name that it fetched at its start, and an outbox the one that it recorded.

**Result.** Go's tests of both bugs passed. The attempt was not landed, for three reasons:

- In Python's conformance test, a resent request ID succeeded instead of getting `unauthenticated`. The cause is unknown; the driver may ignore the ID. Settle this first, since it could otherwise be a duplicate write.
- An idle outbox still stopped.
- It had no tester.

With this design, `startLossyProxy` in `tests/conformance_principal_test.go` must not discard the response to a write with `?`, and the mutation `principal-is-not-bound` must disable the lookup of step 5.
