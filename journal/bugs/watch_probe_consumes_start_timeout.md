# A probe consumed the start timeout of a watch

Case `watch_probe_consumes_start_timeout`. Found by a model tester. It was a regression of the [fix for a paused node](watch_start_is_not_hedged.md), whose probe this replaces.

**How it showed.** With round trips of 600 ms, a watch with a timeout of 2 s did not start, although a read succeeded.

**Cause.** The probe took up to half of the timeout, and the watch then opened a connection of its own.

**Fix.** There is no probe. Until its first event, the watch request itself is hedged like a read. The first node that accepts it wins, and the other connections close before any event is read.

**Rejected.** Reusing the probe's connection still adds a round trip.

**Test.** `tests/TestConformanceOfAWatchThatStartsInOneRoundTrip`, for both clients. `TestConformanceOfAWatchThatStartsBesideAPausedNode` required that the paused node get no watch request.
It now requires that the live node get one while that request is still open, and that the client then close it.

**Cost.** A slow start briefly holds a watch on up to three nodes. A reconnection is not hedged.
