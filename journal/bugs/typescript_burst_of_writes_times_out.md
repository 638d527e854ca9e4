# A burst of concurrent calls makes the TypeScript client fail nearly all of them (open)

Case: `typescript_burst_of_writes_times_out`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** plain use. TLS, default options, three healthy nodes. `Promise.all` of 3,000 small `putValue` calls.

**Promise:** TS-2; typescript/src/client.ts:20 ("for any number of concurrent calls"); docs/internals/clients.md (a budget keeps hedges from overloading).

**Observed:** 1 of 3,000 puts committed. 1,024 ended as `unknown` and 1,975 as `not_submitted`, after 12 to 16 s, in 3 of 3 runs. In the same runs, the same puts took about 2 s with 32 at a time. The control passed. The Go client committed 3,000 concurrent puts in 0.8 s. The host was busy, so the threshold may be higher on an idle one. A burst of 500 opened 1,500 connections and took 6.6 s. As a client's first calls, 2,000 puts all failed, and 5,000 failed only after 30 s.

**Cause:** the agent has no `maxSockets` (typescript/src/endpoint.ts:95), so each call opens its own TLS connection. While the event loop is busy with handshakes, each call passes 20 hedge delays and opens two more, which need no budget (typescript/src/hedging.ts:19). Concurrent first calls also each send their own probe (typescript/src/transport.ts:102).

**Elsewhere:** the Java client has the same rules, but 1,000 threads passed.

**Fix hint:** bound the calls in flight or the handshakes per endpoint, and start the hedge timer when the attempt has a connection slot. Share one probe. With `maxSockets`, a queued request's socket is not `reusedSocket`, so check `mayBeSubmitted`.
