# Repeated pauses of a restarted leader backdate its first time

Case: `tests/cases/01-store/repeated_pauses_backdate_first_time.py`. A model tester found it. It is a regression: commit 2b46e64a passes the case.

**How it shows.** Two of three voters restart. While the new leader waits for a first time, it is paused six times for 1 s, and runs for 30 ms between the pauses. From the fourth pause on, records are 0.95 s early.

**Cause.** Each pause counts as 100 ms of readings, and readings that waited equally long are continuous, so they confirm the estimate that the pause has lowered.
A leader without an agreed time ignores the earlier, higher readings, because they may be from [a clock that has been corrected](corrected_clock_counts_after_restart.md).

**Attempt.** A gap between readings counted as no time if the loop had not run for 500 ms in it. The case then passed, because the writes waited for the end of the last pause.
But a leader whose loop is that late in every round never got a first time, so it would never write. `ledgerclock/TestLateLoopReachesAFirstTime` shows that.
`TestJitterDoesNotLeaveTheTimeUnknown` and `TestLastingFallOfTheEstimateIsConfirmedDespiteJitter` failed too, since they run no round between deliveries. The change was not kept.

**How it ended.** [Round-trip intervals](../decisions/167-record-times-from-intervals.md) replaced the one-way readings. A pause lengthens a round trip, which only widens that round's interval (`ledgerclock/TestDelayedAnswerOnlyWidensTheInterval`).
