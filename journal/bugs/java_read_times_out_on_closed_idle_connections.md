# After a restart of its proxy, a Java read times out on closed pooled connections

Case: `java_read_times_out_on_closed_idle_connections`. Found by a model tester on release 0.3.0.

**Class:** node or client stall

**Trigger:** one ordinary fault. The client's only endpoint is deploy/haproxy.cfg. 64 threads have shared the client. HAProxy restarts, and one thread then calls `getItem`.

**Promise:** JAVA-2, TS-2 and CLIENT-1: a call retries until its timeout, and a failure only delays it.

**Observed:** the read failed after 10 s with "unexpected end of stream", although a new client had just read through the same proxy, in 3 of 3 runs. The control, without the restart, read in 6 ms.

**Cause:** OkHttp does not check a pooled connection before a GET, and each retry took the next of up to 64 closed ones after a backoff.

**Fix:** When a reused connection breaks, Java and TypeScript close the endpoint's other idle connections, as Go and Python do.

**Test:** The case.

**Cost and limits:** Connections that were intact need new handshakes.
