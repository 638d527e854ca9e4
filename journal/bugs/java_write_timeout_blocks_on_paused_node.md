# The Java client's write timeout does not end a blocked TLS write (open)

Case: `java_write_timeout_blocks_on_paused_node`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** one ordinary fault. TLS, default options. The preferred follower is paused, and the client sends it a transaction that exceeds the socket's buffers, on an open connection. On loopback, 4 MB did so and 2 MB did not. Other links usually have smaller buffers.

**Promise:** JAVA-2 and CLIENT-1; `ClientOptions.attemptTimeout` ("an attempt fails after this long without a byte").

**Observed:** the call failed after 10 s as `UNKNOWN`, with "the last failure was none", in 3 of 3 runs. After 8 s, the thread "Okio Watchdog" was in `SSLSocketImpl.closeNotify`. The control, which kills the node, passed.

**Cause:** java/src/main/java/example/hubbard/ledgerkv/Transport.java:67 relies on OkHttp's `writeTimeout`. Its watchdog calls `SSLSocket.close`, which waits for the lock that the blocked writer holds. Only the cancellation at the call's deadline closes the raw socket. A request of this size is never hedged (HedgingPolicy.java:27).

**Elsewhere:** from reading, that watchdog is one thread per process, so every other OkHttp timeout waits too, including the silence limit of watches.

**Fix hint:** track the progress of the request body in `Attempt`, and let `Call` cancel and penalize an attempt without progress. `SO_LINGER` also bounds that lock wait.
