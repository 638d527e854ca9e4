# Beside a silent voter, a restarted leader follows a slow clock

Case: `tests/cases/01-store/restarted_leader_takes_slow_clock.py`. A model tester wrote it for a known limit.

**How it shows.** Three nodes crash. After 8 s two restart, one with a clock that is 5 s slow. Every record is 5 s early while the third is down.

**Cause.** The leader has two clocks that differ, both after the newest record, and no agreed time. One clock that is 5 s slow and one that is 5 s fast give the same readings.
It takes the earlier, because a time that is ahead stays in all later records.

**Attempt.** With the later clock instead, `ledgerclock/TestRandomSchedulesKeepTheTimeRight` gave times up to 45 days ahead, in 140 of 150 schedules with restarts. Waiting for the third voter would stop the writes of a majority.
An agreed time on disk could help only if the machine has not rebooted. That was not tried.

**How it ended.** [Round-trip intervals](../decisions/167-record-times-from-intervals.md) replaced the one-way readings. The time cannot be right here: "node 2 is 5 s slow" and "node 1 is 5 s fast" give the same readings, and the earlier time is the only one that cannot move the ledger into the future. The record now states a bound of 5 s, and a read by a time within it gets `time_uncertain`. The case asserts that, as does `simulation/TestRecordStatesTheBoundOfUndecidableClocks`.
