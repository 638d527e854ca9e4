# Requests without a credential hold the request memory, and get slow clients disconnected (open)

Case: `unauthenticated_bodies_exhaust_request_memory`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** security

**Trigger:** plain use by a hostile client. 300 connections without a credential each send 5,000 of the 65,536 declared bytes of `PUT /v1/succession`, and reconnect when they are closed. The cluster needs no standby.

**Promise:** ACCESS-12 and OPS-2 (docs/internals/admission.md#limits-before-authentication): unauthenticated connections are bounded at about 60 KB each, and principals share a resource equally.

**Observed:** an authenticated client's writes and reads of 8 KB fell from about 1,050 to 10–14 a second, with a p90 of 190 to 300 ms. The node closed the connection of every write of 48 KB that took 1 s to upload (9 of 9), so a terminal on a slow link cannot send such a write at all. 3 of 3 runs failed. The control, the same requests to a path with authentication, passed 2 of 2. Release 0.2.0 passed.

**Cause:** `handleStatement` (internal/server/httpapi/succession.go:44) reads its body before any signature check. `fillBody` (internal/server/httpapi/body.go:58) reserves 256 KiB of `small_memory`, so 128 requests exhaust it. Each waiter then makes `reclaimMemory` (internal/server/admission/controller.go:94) close every slow holder, authenticated ones included.

**Elsewhere:** the same path spends 2.3 ms of CPU time on a statement of 64 KB without a worker (measured). By reading, outbox batches and lists of failures need the same memory.

**Fix hint:** a statement has at most about 4 KiB. Limit the body to that, or give unauthenticated bodies their own small pool.
