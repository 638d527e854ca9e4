# Beside silent voters, each election can add 250 ms to the record times

Case: `tests/cases/01-store/elections_accumulate_clock_tolerance.py`. A model tester wrote it for a known limit.

**How it shows.** Two of five voters are down. Two nodes lead in turn, each with a clock 200 ms ahead of the previous leader's. Records are 0.2, 0.4, 0.6 and 0.8 s ahead.

**Cause.** A leader uses its own clock within 250 ms of the agreed time, and its heartbeats carry the result. The next leader continues that as the agreed time, while the clocks that answer disagree.

**Attempt.** While they disagree, the leader no longer preferred its own clock if that was ahead. But that preference is also what cancels the delay of the heartbeats.
In a unit test with a slow clock, a silent voter and links of 50 ms, ten elections then made the time 500 ms early, where it had been right. That trigger is likelier than this one, so the change was discarded.

**How it ended.** [Round-trip intervals](../decisions/167-record-times-from-intervals.md) replaced the one-way readings. A leader's time is at most 250 ms after the start of its interval, and a follower subtracts those 250 ms from a heartbeat's time, so nothing accumulates (`ledgerclock/TestIntervalHoldsTheTrueTimeInRandomSchedules`).
