# After a brief forward jump of the clocks, reads by time returned the state before it

Case: `future_record_time_hides_writes_from_reads_by_time`. Found by a model tester on release 0.3.0.

**How it showed.** A read as of a time 2 s after a commit returned the earlier value, although all clocks were right again.

**Cause.** The commit repeated a future time, which the read took as proof that the requested time had passed.

**Fix.** The read fails with `time_uncertain`. The leader stores the spoiled period, so that holds after the future time has arrived too. [Decision 381](../decisions/381-reads-by-time-after-a-jump.md) has the options and the limits.

**Test.** `prefixdelete/TestUncertainPeriodsCoverEveryWrongReadByTime`, `TestFutureTimeFromBeforeARestartIsUncertain`, `history/TestReadByTimeFailsNextToAnUncertainPeriod`, `audit/TestTimeInTheGapOfAClockJumpIsUncertain`.

**Cost.** Times in the period can never be read. Transaction IDs can.
