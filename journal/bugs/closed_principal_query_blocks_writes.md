# A proxy that closed the connection of `/v1/whoami` blocked every write

Case `closed_principal_query_blocks_writes`. Found by a model tester. It was a regression of [the binding of principals](reassigned_certificate_duplicates_write.md) (5521bfd3).

**How it showed.** An nginx routed writes and `/healthz`, and closed other requests with `return 444`. No write of either client committed.

**Cause.** A client with a credential needs its principal's name before its first write. Only an HTTP status selected the fallback query, through a flag that all calls to an endpoint shared. Concurrent calls inverted that flag, and a proxy that replaced the body of a 401 left it set for good.

**Fix.** The flag is gone. Each call alternates the two queries, and changes after as many failures of any kind as there are endpoints. A query that a proxy refuses is not repeated in that call.

A response to `/v1/whoami` without a `name`, such as a proxy's default response, counts as a refusal. It used to bind the empty name of an insecure cluster, with which writes have no `Ledger-Principal`.

**Test.** `tests/TestConformanceOfPrincipalQueriesBehindAProxy` failed for both clients before the fix.

**Cost.** If a proxy never answers `/v1/whoami`, the first write waits for one attempt timeout. A call with a shorter deadline fails, and the client's next call starts with the fallback.

On a relaying node of 0.2.0-dev, which cannot name the principal, every write still repeats both queries. In one run of 16 Python threads for 5 s behind nginx, 335 writes committed with a maximum latency of 0.5 s, against 486 and 1.6 s before this fix.

**Limits.** A proxy that blocks `/v1/whoami` and also replaces the body of a 401 hides the name, so a client with a credential does not write through it. A write without the name could execute twice.
