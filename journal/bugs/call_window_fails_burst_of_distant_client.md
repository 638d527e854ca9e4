# The TypeScript client's window fails a burst of 1,000 reads at a long round trip

Case: `call_window_fails_burst_of_distant_client`. Found by a model tester. It is a regression of [425](../decisions/425-progress-of-attempts.md), and release 0.3.0 passes.

**Class:** node or client stall

**Trigger:** plain use. A client with default options starts 1,000 gets at a round trip of 700 ms.

**Promise:** TS-2.

**Observed:** 231 gets failed with `timeout` without having been sent, although the link and the nodes were idle.

**Cause:** The window grew only as calls completed, and so by a quarter per round trip. It protects the event loop from handshakes, but ignored whether that loop was busy.

**Fix:** The window also grows with time while the event loop is idle, and its limit rises with the latency ([474](../decisions/474-growth-of-the-call-window.md)). All gets succeed in 2.8 s, against the tester's 2.1 s for release 0.3.0.

**Test:** `TestTypeScriptCallWindowGrowsWhileCallsWaitForTheNetwork` and the case.

**Cost and limits:** A client whose nodes stall opens up to 256 calls of a route within 0.4 s. No route has more than 1,024 calls in flight.
