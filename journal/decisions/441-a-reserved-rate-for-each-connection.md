# 441. A reserved rate for each anonymous connection

**Problem.** The one queue of [decision 411](411-the-anonymous-share.md) had a wait of up to 52 s, and held [promotions](../bugs/anonymous_requests_prevent_promotion.md), [clients' first writes](../bugs/anonymous_requests_delay_first_write_of_clients.md) and health probes.

| Option | Verdict |
|---|---|
| Only mark connections with a signature or a known credential | A load balancer has neither |
| Exempt `/healthz` and `/readyz` | The first flood used `/readyz` |
| Close the connection in place of a long wait | The flood would become handshakes, which cost more and compete with those of clients |
| Fair queueing | 8,192 connections with one request a second each exceed the share, and equal a load balancer |
| Keep the wait after the response | A proxy reuses that connection at once, so another user's request with a credential would wait |
| **2 units a second and a burst of 32 for each connection beside the shared 5,000, a wait before the response, and no wait with a credential or signature** | Chosen |

A request waits for whichever rate serves it first, so one without a body waits at most 0.5 s, and a probe every 0.5 s or less often never waits. The credential of a public route is looked up only when the request would wait.

**Cost.** The bound on anonymous requests rises from 5,000 a second to 21,384 at the limit of 8,192 connections, and a new connection may send 32 at once. That limit was not timed. A request with a principal costs one more nil check.
