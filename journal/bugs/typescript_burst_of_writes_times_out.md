# A burst of concurrent calls makes the TypeScript client fail nearly all of them

Case: `typescript_burst_of_writes_times_out`. Found by a model tester on release 0.3.0.

**Class:** node or client stall

**Trigger:** plain use. TLS, default options, three healthy nodes. `Promise.all` of 3,000 small `putValue` calls.

**Promise:** TS-2; typescript/src/client.ts:20 ("for any number of concurrent calls"); docs/internals/clients.md (a budget keeps hedges from overloading).

**Observed:** 1 of 3,000 puts committed. 1,024 ended as `unknown` and 1,975 as `not_submitted`, after 12 to 16 s, in 3 of 3 runs. In the same runs, the same puts took about 2 s with 32 at a time. The control passed. The Go client committed 3,000 concurrent puts in 0.8 s. The host was busy, so the threshold may be higher on an idle one. A burst of 500 opened 1,500 connections and took 6.6 s. As a client's first calls, 2,000 puts all failed, and 5,000 failed only after 30 s.

**Cause:** Each call opened a TLS connection of its own. While the event loop was busy with handshakes, each call passed its hedge delay and opened two more. Every first call sent its own probe, and writes beyond the session's 1,024 polled every 5 ms.

**Fix:** A window for each route admits 32 calls, and grows to 256 as calls complete. A call's timers for attempts and hedges start when it is admitted. Request numbers and the probe use the same queue ([425](../decisions/425-progress-of-attempts.md)).

**Test:** `TestTypeScriptClientBoundsTheConnectionsOfABurst` and the case.

**Cost and limits:** A client has at most 256 calls of a route in flight. The burst of the case took 4.1 s, against 3.1 s with 32 at a time, on a busy host. The Java client is still bounded only by its callers' threads.
