# With one node paused, large writes of the TypeScript client fail without end

Case: `typescript_large_write_stays_on_paused_node`. Found by a model tester on release 0.3.0.

**Class:** node or client stall

**Trigger:** one ordinary fault. TLS, default options. Pause the client's preferred follower, and put values of 250 kB.

**Promise:** TS-2 and CLIENT-1 (a node failure only delays a call); `attemptTimeoutMs` in typescript/src/model.ts.

**Observed:** the first put, on an open connection, committed after 5 s. Once the 5 s penalty had ended, all four further puts failed after 10 s with "the last failure was none", in 3 of 3 runs. The control, which kills the node, passed. The Java client committed such puts after 5 s.

**Cause:** Node doubles a socket's timeout during a handshake or a write, so the call's deadline came first, and that penalized no endpoint.

**Fix:** Each attempt has its own progress timer, and the deadline penalizes every endpoint without a response, in Java too ([425](../decisions/425-progress-of-attempts.md)).

**Test:** `TestConformanceOfTheFaultMatrix` and the case.

**Cost and limits:** A node that timed out is avoided for 15 s instead of 5 s.
