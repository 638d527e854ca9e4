# No leader stayed elected at a round trip above 300 ms

A model tester found this on commit 1ef112a. The case is `tests/cases/04-elections/no_leader_with_round_trip_above_300_ms.py`.

**How it showed.** With 200 ms of one-way delay, no write committed in 60 s after a restart of the leader, and the term rose to about 85.

**Cause.** A new leader's quorum check lasted 30 ticks of 10 ms. The other limits were multiples of the commit latency, which only a commit could measure, in samples of at most 500 ms. With TLS, the handshake's limit of 1 s also kept peers from connecting.

**Fix.** All limits, now also the quorum check, are multiples of the commit latency. Each term without a commit multiplies that estimate by four, up to a quarter of the time since the first such term. The first commit replaces it with a measurement, and two long samples in a row count in full. Leaders flag an uncommitted term, so that the estimate grows on every node while the leadership rotates.

After a handshake times out, the transport times two more with a long limit, and then allows three times the second one's duration. Regular attempts stay short, so a cut link reconnects as fast as before.

**Limits.** The estimate ends at 30 s, which gives a campaign 90 to 180 s; without an end, an hour of failed terms could delay the next campaign by an hour. A node still closes a peer connection whose handshake or request takes 5 s, so peers whose round trip is several seconds cannot connect. The simulator has no transport.

**Wrong guess.** The first version of the handshake's fix used the last successful duration. An attempt that spans a pause would have slowed the next reconnection.

**Tests.** `TestRandomLatencies` has one-way delays of up to 3 s and syncs of up to 5 s, with crashes, and bounds the elections at a known latency. `transport/TestPeersConnectIfTheHandshakeExceedsItsTimeout` reproduces the handshake with TLS.

**Cost.** After terms that failed for another reason, a campaign waits longer, in proportion to that outage. One new flag in Raft's envelope, which earlier releases ignore.
