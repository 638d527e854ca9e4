# A lasting link delay raises a clock alarm (open)

**Found by** a model tester as a lead. `tests/cases/04-elections/link_delay_raises_clock_alarm.py` shows it.

**How it shows.** A follower whose links have a delay above 2 s reports that its clock differs from the majority's.

**Cause.** A reading travels one way, in a heartbeat. A constant delay of 3 s and a local clock that is 3 s ahead give the follower the same readings, so no filter of those can tell them apart.

**Not fixed.** It needs a measured round trip: a new field in Raft's envelope, or a poll of the peers' `Date` headers. Neither was built.
Subtracting the commit latency would not help, since one slow follower does not raise it.
