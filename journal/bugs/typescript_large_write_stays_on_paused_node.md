# With one node paused, large writes of the TypeScript client fail without end (open)

Case: `typescript_large_write_stays_on_paused_node`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** one ordinary fault. TLS, default options. Pause the client's preferred follower, and put values of 250 kB.

**Promise:** TS-2 and CLIENT-1 (a node failure only delays a call); `attemptTimeoutMs` in typescript/src/model.ts.

**Observed:** the first put, on an open connection, committed after 5 s. Once the 5 s penalty had ended, all four further puts failed after 10 s with "the last failure was none", in 3 of 3 runs. The control, which kills the node, passed. The Java client committed such puts after 5 s.

**Cause:** typescript/src/attempt.ts:52 relies on the socket's `timeout`. During a stalled TLS handshake, Node fires it only after twice that time (measured: 4.0 s for 2 s). The call's deadline of 10 s comes first, and typescript/src/call.ts:65 cancels the attempt without a penalty. No hedge starts, since typescript/src/hedging.ts:19 waits 10 s per 200 kB. The next call picks the same node.

**Elsewhere:** from reading, the same holds from 10 kB once the hedge budget is spent. It should also affect every call, of any size, to one TLS name whose first address is paused, since `recordFailedAddress` never runs.

**Fix hint:** give the attempt its own timer until `secureConnect`. Penalize an endpoint and its address if the deadline cancels an attempt that got no response.
