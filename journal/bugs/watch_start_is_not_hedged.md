# The start of a watch waited for a paused node

It had no script. A model found it by reading.

**How it showed.** A watch whose first node was paused started after 3 s, and failed if its timeout was shorter.

**Cause.** A watch opens one connection at a time.

**Fix.** A hedged `GET /healthz` comes first, after which the balancer avoids the node that did not answer.

**Test.** `tests/TestConformanceOfAWatchThatStartsBesideAPausedNode`, for both clients.

**Cost.** One more round trip per watch. A node that answers but has no leader still delays the start by 2 s, and a reconnection is not hedged.
