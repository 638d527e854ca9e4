# Pipelined requests without a credential starve commits (open)

Case: `pipelined_requests_without_credential_stall_commits`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** cluster stall

**Trigger:** plain use by a hostile or faulty client. Three nodes have two processors each. 200 connections per node pipeline `GET /readyz`, 400 at a time.

**Promise:** OPS-2 (docs/internals/admission.md#what-a-client-sees): small requests have their own share, and load causes no elections. ACCESS-12: unauthenticated connections are bounded in count, size and time.

**Observed:** a sequential writer committed 20 to 23 writes in 10 s, with a median of 306 to 482 ms (idle: 2 ms), and each run had one to three new terms. 4 of 4 runs failed. The control, the same connections without pipelining, had a median of 34 to 39 ms in 4 of 4, and one new term in two of them. Release 0.2.0 behaved alike in one smaller run.

**Cause:** by reading, `serveConnection` (internal/server/httpapi/connection.go:37) never suspends while input is buffered, and internal/server/httpapi/exchange.go:107 detaches its task. Each connection thus becomes a goroutine that uses whole time slices beside the consensus loop. Nothing limits the rate or the lifetime of an unauthenticated connection.

**Elsewhere:** a client chain with 80 P-521 intermediates costs 200 ms of CPU time per connection, against 3 ms (measured with `/healthz`). internal/server/httpapi/certificate.go:109 verifies it outside the four handshake slots. By reading, pipelined 401s and 429s never suspend either.

**Fix hint:** requeue the task after each response, or after a few. Pace all unauthenticated requests as one principal. Bound the chain's length, and verify it within a handshake slot.
