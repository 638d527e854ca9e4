# After a restart of its proxy, a Java read times out on closed pooled connections (open)

Case: `java_read_times_out_on_closed_idle_connections`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** one ordinary fault. The client's only endpoint is deploy/haproxy.cfg. 64 threads have shared the client. HAProxy restarts, and one thread then calls `getItem`.

**Promise:** JAVA-2, TS-2 and CLIENT-1: a call retries until its timeout, and a failure only delays it.

**Observed:** the read failed after 10 s with "unexpected end of stream", although a new client had just read through the same proxy, in 3 of 3 runs. The control, without the restart, read in 6 ms.

**Cause:** OkHttp checks a pooled connection only for methods other than GET, and java/src/main/java/example/hubbard/ledgerkv/Transport.java:65 turns off its own retry. Attempt.java:97 does not evict the pool when a reused connection breaks, so each attempt takes the next of up to 64 closed ones. With one endpoint, Call.java:157 backs off after every attempt, for up to 500 ms. About 30 attempts fit in the timeout.

**Elsewhere:** from reading, every GET is affected: scans, history, watch starts and the outbox's probe. So is any proxy that closes idle connections within the pool's 4 minutes, such as nginx with its default of 75 s, and one DNS name for all nodes.

**Fix hint:** when a reused connection breaks before a response, close that endpoint's idle connections, and retry without a backoff.
