# A standby whose wall clock was behind reported a lag of 0

Case: `standby_with_slow_clock_understates_lag`. Found by a model tester on release 0.3.0.

**How it showed.** With a clock 60 s behind and the cluster lost, the lag was 0 eight seconds after a confirmed write that the node lacked (STANDBY-3).

**Cause.** After a failed round, `GetLag` took the smaller of the monotonic time since the last confirmation and the age of the last record by the wall clock.

**Fix.** The wall clock can only raise the lag. Records from the archive lower it by their advance in ledger time, counted from the first record after the confirmation.
A node whose clock precedes its last record by 2 s has an alarm.

**Wrong guess.** The report proposed to count the advance from the confirmed record. After an idle hour, one archived write would then subtract that hour.

**Limit.** A node that has opened its files since the last confirmation has only its wall clock for the time before that. No reading of a wrong clock can measure the time for which a process was stopped.
The first record after a confirmation can also predate it by the duration of its commit, which matters only while the wall clock is behind.

**Test.** `TestLagBoundsTheOldestMissingWriteUnderAnyWallClock`. **Cost.** None.
