# Delayed heartbeats backdate the records of the next term

Case: `tests/cases/01-store/delayed_heartbeats_backdate_next_term.py`. A model tester wrote it for a known limit.

**How it shows.** A node restarts while the link from the leader delays by 800 ms. It then leads beside a silent voter and a slow clock, and every record is 800 ms early.

**Cause.** A follower takes the agreed time from heartbeats, and cannot measure their delay. As the leader it continues that time while the clocks that answer disagree.

**Attempt.** A follower took its own clock as the agreed time if that was up to 1 s ahead of the heartbeats. In a unit test, a node whose clock was 800 ms fast then gave times that were 800 ms ahead,
beside a right clock. The two situations give that follower the same heartbeats, so the change was discarded. A fix needs a measured round trip.

**How it ended.** [Round-trip intervals](../decisions/167-record-times-from-intervals.md) replaced the one-way readings. Every follower measures its own interval, and a heartbeat gives only a lower bound (`ledgerclock/TestWrongClockBesideASilentVoterNeitherMovesNorDelaysTheTime`).
