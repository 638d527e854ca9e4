# An upgraded leader among peers of 0.1.0 moved record times ahead

Case: `tests/cases/01-store/future_leader_clock_during_upgrade.py`. A model tester found it on commit 1ef112a.

**Symptom (K12).** A leader whose clock was a day ahead committed that time while its peers ran 0.1.0, and every later record repeated it.

**Cause.** Release 0.1.0 sends no clock reading, and such a peer counted as agreeing with the leader.

**Fix.** The HTTP responses of 0.1.0 have a `Date` header. At cluster version 1, a node requests one from each such peer every second, which bounds the peer's clock to a second plus the round trip.
The peer counts as the time within those bounds that is nearest to the local one, and without bounds it does not count.

**Limit.** While a majority needs such a peer, a wrong clock can add that second and round trip. A leader that itself runs 0.1.0 still uses its own clock.

**Test.** `ledgerclock/TestPeerWithoutReadingsBoundsTheLocalClock`. Only the case covers the request with a wrong clock.

**Cost.** One request per second to each peer of 0.1.0.
