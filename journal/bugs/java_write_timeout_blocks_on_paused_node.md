# The Java client's write timeout does not end a blocked TLS write

Case: `java_write_timeout_blocks_on_paused_node`. Found by a model tester on release 0.3.0.

**Class:** node or client stall

**Trigger:** one ordinary fault. TLS, default options. The preferred follower is paused, and the client sends it a transaction that exceeds the socket's buffers, on an open connection. On loopback, 4 MB did so and 2 MB did not. Other links usually have smaller buffers.

**Promise:** JAVA-2 and CLIENT-1; `ClientOptions.attemptTimeout` ("an attempt fails after this long without a byte").

**Observed:** the call failed after 10 s as `UNKNOWN`, with "the last failure was none", in 3 of 3 runs. After 8 s, the thread "Okio Watchdog" was in `SSLSocketImpl.closeNotify`. The control, which kills the node, passed.

**Cause:** OkHttp's watchdog ends a write by closing the TLS socket, which waits for the blocked writer.

**Fix:** The call's thread checks the progress of each attempt, and cancels it, which closes the plain socket. OkHttp's write timeout is off ([425](../decisions/425-progress-of-attempts.md)).

**Test:** `TestConformanceOfTheFaultMatrix` and the case.

**Cost and limits:** None was measured.
